#pragma once

#include <optional>

#include "recovery/metadata_recovery.h"
#include "simulation/cluster/cluster.h"
#include "simulation/cluster/operator.h"

namespace remora::sim {

// Empties etcd or rolls it back, and runs the production recovery as an operator would. Also checks
// that nobody freezes an etcd that has lost nothing.
class MetadataLoss {
 public:
  explicit MetadataLoss(Cluster& cluster);
  MetadataLoss(const MetadataLoss&) = delete;
  MetadataLoss& operator=(const MetadataLoss&) = delete;
  ~MetadataLoss();

  // Schedules a backup, its restore and the recovery, all within `duration`.
  void schedule_loss(Duration duration);
  void restore_backup(const KeyValueService::Backup& backup);
  // Repeats the recovery until it succeeds. With `is_killed`, the first run is killed midway.
  void start_recovery(bool is_killed = false);
  void kill_recovery() { recovery_.reset(); }
  void accept_volume(const std::string& name) { accepted_volumes_.insert(name); }
  // Follows docs/recovery.md for stores that the recovery has not seen, and for their volumes.
  void resolve_unseen_stores(Operator& administrator);
  // True from a restore or readmission until the recovery has succeeded.
  bool is_pending() const { return is_pending_; }

 private:
  void check_generation(const KeyValue& change);
  // Returns whether the next recovery accepts a further volume.
  bool accept_current_attachments(const proto::RecoveryReport& report);
  void finish_recovery(const absl::StatusOr<proto::RecoveryReport>& report);

  Cluster& cluster_;
  Environment& environment_;
  Process process_;
  SimulatedNetwork network_;
  SimulatedKeyValueStore key_values_;
  uint64_t observer_id_;
  KeyValueService::Backup backup_;
  std::set<std::string> accepted_volumes_;
  bool is_pending_ = false;
  bool has_readmitted_store_ = false;
  Timer timer_;
  std::optional<recovery::MetadataRecovery> recovery_;
};

}  // namespace remora::sim
