#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <map>
#include <string>
#include <vector>

#include "placement/state/host_table.h"
#include "proto/maintenance.pb.h"

namespace remora::placement {

// Numbers of concurrent copies. A copy counts as 1/n on each of its n sources.
struct CopyLimits {
  int per_target_host;
  int per_source_host;
  int per_domain;  // Into the domain, and separately out of it.
};
CopyLimits get_copy_limits(proto::CopyPurpose purpose);
// As in "urgent_repair".
std::string format_copy_purpose(proto::CopyPurpose purpose);

// The hosts for which a drain's copy waits. It takes the first of these that has a host with space.
enum class TargetClass : uint8_t {
  kFastWithReserve,  // Not slow, and with space left for the guests of the draining hosts.
  kFast,
  kAny,
};

// The fill of one incoming member.
struct Copy {
  proto::CopyPurpose purpose = proto::COPY_PURPOSE_REPAIR;
  std::vector<const HostView*> sources;  // Empty if the copy cannot progress.
  const HostView* target = nullptr;      // Null in a waiting copy that can go to any host.
  Reservation reservation = {};
  // These two are of a waiting copy.
  uint64_t max_store_percent = kAdmissionPercent;
  TargetClass target_class = TargetClass::kAny;

  bool excludes_host(const HostView& host) const {
    return target_class != TargetClass::kAny && host.slowness.has_value();
  }
};

// The largest copy that any store admits, or -1, among the hosts that are below their copy limit
// and among those that have reached it.
struct TargetSpace {
  int64_t available_bytes = -1;
  int64_t busy_bytes = -1;

  // True if a copy of `size_bytes` has no target until another copy ends.
  bool defers_copy(uint64_t size_bytes) const {
    return std::cmp_greater(size_bytes, available_bytes) &&
           std::cmp_less_equal(size_bytes, busy_bytes);
  }
};

// Counts the cluster's copies, and reserves their space in the HostTable. Performs no I/O. The
// counts derive from the volume records, so a new leader arrives at the same ones.
//
// A limit counts the copies of its own purpose and of more urgent ones. So relocation yields to
// repair, and never delays its start. Nor does it start to a host that receives a repair.
class CopyAdmission {
 public:
  explicit CopyAdmission(HostTable& hosts) : hosts_(hosts) {}

  // Replaces the volume's requested and running copies. Each has a target, and no two the same.
  void set_copies(VolumeId volume, std::vector<Copy> copies);
  // True if the limits of the copy's sources, and of its target if it has one, permit its start.
  bool admits_copy(const Copy& copy) const;
  bool admits_target(proto::CopyPurpose purpose, const HostView& target) const;
  // True if a repair to `target` is requested or running.
  bool receives_repair(const HostView& target) const;
  // Counts the requested and running copies to `target`, other than those of the balancer.
  int count_incoming_copies(const HostView& target) const;
  // Visits every host. Depends on the purpose, `max_store_percent` and `target_class` of `copy`.
  TargetSpace measure_target_space(const Copy& copy) const;

  // Replaces the size of the local copy that the volume's guest will need on a yet unknown host.
  void set_expected_bytes(VolumeId volume, uint64_t bytes);
  // Returns the usage that a store may have with `copy`. For kFastWithReserve, that leaves the
  // store its share of the expected bytes.
  uint64_t get_max_store_percent(const Copy& copy) const;

  // Calls visit(volume, copy) for each copy, by ascending volume.
  void visit_copies(absl::FunctionRef<void(VolumeId, const Copy&)> visit) const;
  // Increases whenever a copy stops counting against a limit, which may admit a waiting copy.
  uint64_t get_release_count() const { return release_count_; }

 private:
  using Shares = std::array<int, proto::CopyPurpose_ARRAYSIZE>;
  using SharesByName = absl::flat_hash_map<std::string, Shares>;  // Never iterated.

  // One count that a copy has raised. Kept, because a host's domain can change.
  struct Charge {
    SharesByName* table;
    std::string name;
    proto::CopyPurpose purpose;
    int shares;
    bool operator==(const Charge&) const = default;
  };

  struct Entry {
    std::vector<Copy> copies;
    std::vector<Charge> charges;
  };

  static int sum_shares(const SharesByName& table, const std::string& name,
                        proto::CopyPurpose purpose);
  static bool is_within_limit(const SharesByName& table, const std::string& name,
                              proto::CopyPurpose purpose, int added_shares, int limit);
  std::vector<Charge> list_charges(const std::vector<Copy>& copies);

  HostTable& hosts_;
  std::map<VolumeId, Entry> entries_;
  SharesByName target_hosts_;
  SharesByName target_domains_;
  SharesByName source_hosts_;
  SharesByName source_domains_;
  uint64_t release_count_ = 0;
  absl::flat_hash_map<VolumeId, uint64_t> expected_bytes_;  // Never iterated.
  uint64_t total_expected_bytes_ = 0;
};

}  // namespace remora::placement
