#pragma once

#include <absl/status/status.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "placement/planning/volume_layout.h"

namespace remora::placement {

// Computes one MaintenancePlan. Performs no I/O. Call add_volume() for every volume, then
// form_batches(), and then plan_moves() for each batch in order.
class MaintenancePlanner {
 public:
  using HostIndex = size_t;
  using Batch = std::vector<HostIndex>;

  // `hosts` includes those that the request names.
  MaintenancePlanner(const std::vector<const HostView*>& hosts,
                     const proto::PlanMaintenanceRequest& request);

  void add_volume(const VolumeLayout& layout);
  // Fails if the request assumes the drain of a host whose copies have no target in any state of
  // the other hosts.
  absl::Status check_drain_targets() const;
  // No two hosts of a batch have members of the same volume, unless they drain in one domain.
  // Hosts drain together only if three domains can still hold their copies.
  std::vector<Batch> form_batches() const;
  // Gives each guest of the batch's hosts the least busy host that holds a copy of all its volumes,
  // or else the one with space that lacks the fewest bytes. A host of its zone outranks all others.
  // A guest returns if its source keeps its copies. A busy guest prefers the host with the fewest
  // requests per store.
  proto::MaintenancePlan::Batch plan_moves(const Batch& batch);

 private:
  struct Disk {
    std::string volume;
    uint64_t copy_bytes;
    std::vector<HostIndex> copy_hosts;
    uint64_t request_rate;

    bool has_copy_on(HostIndex host) const { return std::ranges::count(copy_hosts, host) != 0; }
  };

  // The volumes of one VM, which move together. A volume without a recorded VM is its own guest.
  struct Guest {
    std::string vm_uuid;
    std::vector<Disk> disks;

    bool has_copies_on(HostIndex host) const;
    uint64_t count_missing_bytes(HostIndex host) const;
    bool is_busy() const { return std::ranges::any_of(disks, &Disk::request_rate); }
  };

  struct Host {
    std::string name;
    std::string domain;
    std::string zone;
    bool is_pending;  // Selected, and in no batch that plan_moves() has seen.
    bool is_draining;
    bool accepts_copies;
    bool accepts_guests;
    uint64_t used_bytes;
    uint64_t free_bytes;
    std::vector<bool> peers;  // By host: whether the two have members of the same volume.
    std::vector<Guest> guests;
    size_t store_count;
    uint64_t request_rate;  // Of all its stores, with the guests that the plan has moved to it.
    bool has_copy = false;
    size_t volume_count = 0;      // Of `guests`.
    size_t visitor_count = 0;     // Volumes that return to their source after the current batch.
    uint64_t incoming_bytes = 0;  // What the current batch's moves copy to it.

    size_t count_volumes() const { return volume_count + visitor_count; }
  };

  std::optional<HostIndex> find_host(const std::string& name) const;
  size_t get_max_batch_size() const;
  bool can_drain_together(const Batch& batch, const Batch& added) const;
  size_t get_max_volume_count(const Guest& guest, size_t destination_count) const;
  std::optional<HostIndex> choose_destination(const Guest& guest, const std::string& zone,
                                              const std::vector<HostIndex>& destinations) const;
  void move_guest(Guest guest, HostIndex source, HostIndex destination,
                  proto::MaintenancePlan::Batch& result);
  proto::MaintenancePlan::Move describe_move(const Disk& disk, HostIndex source,
                                             std::optional<HostIndex> destination) const;

  proto::PlanMaintenanceRequest request_;
  std::vector<Host> hosts_;  // By domain, then by name.
  std::map<std::string, HostIndex> index_by_name_;
  size_t volume_count_ = 0;
};

}  // namespace remora::placement
