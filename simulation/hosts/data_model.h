// The data that simulated hosts would hold, as byte counts. See docs/scale.md.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>
#include <string>
#include <vector>

#include "metadata/record_cache.h"
#include "metadata/volume_records.h"

namespace remora::fleet {

// Rates are per second of the event loop's clock.
struct DataRates {
  double copy_bytes_per_second = 0;    // Of each host, as a source and as a target.
  double change_bytes_per_second = 0;  // Distinct bytes that each guest overwrites.
  Duration step_interval = 10ms;       // Fills advance, and end, at this granularity.
};

struct ModelledHost {
  std::string domain;
  double receive_speed = 1;  // As a fraction of the copy rate.
  bool is_online = false;
  Instant change_time;       // Of `is_online`.
  Instant fill_report_time;  // When a fill last raised `storage_version`.
  std::vector<StoreId> stores;
  absl::btree_set<ReplicaId> replicas;
  uint64_t storage_version = 0;  // Rises with each change of its stores or replicas.
};

struct ModelledStore {
  ModelledHost* host = nullptr;
  uint64_t capacity_bytes = 0;
  uint64_t live_bytes = 0;
  uint64_t peak_filled_bytes = 0;  // The highest `live_bytes` that a fill has caused.
  bool is_failed = false;
};

struct ModelledReplica {
  VolumeId volume;
  ModelledStore* store = nullptr;
  uint64_t stored_bytes = 0;
  uint64_t missing_bytes = 0;  // What a fill must copy. A spare misses the whole volume.
  uint64_t filled_bytes = 0;
  bool is_unconfirmed = false;  // It was a copy until its host restarted, and has not caught up.

  bool is_online() const { return store->host->is_online && !store->is_failed; }
  bool is_online_copy() const { return is_online() && missing_bytes == 0; }
};

// Follows the volume records in etcd. A volume is fully allocated from its first attachment. While
// its owner's host is online, each incomplete member other than a spare is filled from the online
// copies on other hosts than the owner's, or from that if there is none. The fills that a host
// sends, and those that it receives, share its copy rate.
// Thread ownership: the event loop's thread.
class DataModel {
 public:
  struct Events {
    // Runs for each change, after the model has applied it. `previous` is null for a new volume.
    Callback<void(const proto::VolumeRecord* previous, const proto::VolumeRecord& current)>
        on_record_change;
    // A member of this attached volume has become complete or online.
    Callback<void(const proto::VolumeRecord&)> on_member_progress;
    // The same for any change of a member's state. Precedes `on_member_progress`.
    Callback<void(const proto::VolumeRecord&)> on_member_change = [](const auto&) {};
  };

  DataModel(EventLoop& loop, KeyValueStore& key_values, DataRates rates, Events events);

  // The host starts offline.
  void add_host(const std::string& name, const std::string& domain, int store_count,
                uint64_t store_capacity_bytes);
  // A host that returns misses what the guests have changed meanwhile.
  void set_host_online(const std::string& name, bool is_online);
  void set_receive_speed(const std::string& host, double speed) {
    hosts_.at(host).receive_speed = speed;
  }
  void fail_store(StoreId store);
  void delete_replica(ReplicaId id);
  void set_rates(DataRates rates) { rates_ = rates; }

  const std::map<std::string, ModelledHost>& get_hosts() const { return hosts_; }
  const ModelledStore& get_store(StoreId store) const { return stores_.at(store); }
  const std::set<VolumeId>& get_volumes() const { return volumes_; }
  // These three return null for an unknown or deleted id. Results last until the next record
  // change.
  const metadata::VersionedVolume* find_volume(VolumeId volume) const;
  const proto::VolumeRecord* find_record(VolumeId volume) const;
  const ModelledReplica* find_replica(ReplicaId id) const;
  // Counts the hosts with a member of `record` whose replica exists and satisfies `predicate`.
  int count_replicas(const proto::VolumeRecord& record,
                     bool (ModelledReplica::*predicate)() const) const;

  Instant get_time() const { return loop_.get_time(); }
  const DataRates& get_rates() const { return rates_; }
  uint64_t get_copied_bytes() const { return copied_bytes_; }

 private:
  struct Fill {
    ModelledReplica* target;
    const proto::VolumeRecord* record;
    std::vector<const ModelledHost*> sources;
  };

  void apply_record(const proto::VolumeRecord* previous, const proto::VolumeRecord& record);
  void create_replica(const proto::VolumeRecord& record, const proto::Member& member);
  void invalidate_reports(ModelledHost& host);
  void notify_owner(const proto::VolumeRecord& record);
  void add_fill(ReplicaId id);
  std::vector<const ModelledHost*> list_sources(const proto::VolumeRecord& record) const;
  std::vector<Fill> list_running_fills();
  // Returns each fill's rate, as a fraction of a host's.
  static std::vector<double> compute_rate_shares(const std::vector<Fill>& fills);
  void advance_fills();
  void copy_bytes(const Fill& fill, uint64_t byte_count);

  EventLoop& loop_;
  DataRates rates_;
  Events events_;
  std::map<std::string, ModelledHost> hosts_;
  std::map<StoreId, ModelledStore> stores_;
  std::set<VolumeId> volumes_;
  absl::flat_hash_map<ReplicaId, ModelledReplica> replicas_;                      // Never iterated.
  absl::flat_hash_map<VolumeId, const metadata::VersionedVolume*> volume_by_id_;  // Never iterated.
  std::set<ReplicaId> deleted_replicas_;  // A lagging record must not revive them.
  std::set<ReplicaId> unfinished_fills_;
  uint64_t copied_bytes_ = 0;
  Instant last_step_time_;
  Timer step_timer_;
  metadata::RecordCache<proto::VolumeRecord> records_;
};

}  // namespace remora::fleet
