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

  // Schedules backups, the loss and a recovery, all within `duration`. That recovery may lack any
  // number of hosts, and is repeated until all have returned.
  void schedule_loss(Duration duration);
  void restore_backup(const KeyValueService::Backup& backup);
  // Repeats the recovery until it succeeds. With `is_killed`, the first run is killed midway.
  void start_recovery(bool is_killed = false);
  // The next recovery runs with `--lost host`, and is repeated without.
  void declare_absent(const std::string& host) { absent_hosts_.insert(host); }
  // Runs one recovery with `--lost` for `absent_hosts`, and does not repeat it. Returns whether it
  // has succeeded.
  [[nodiscard]] bool run_partial_recovery(const std::set<std::string>& absent_hosts);
  // The same, but nobody tells the recovery of `absent_hosts`.
  [[nodiscard]] bool run_recovery_without_host_list(const std::set<std::string>& absent_hosts);
  void kill_recovery() { recovery_.reset(); }
  void accept_volume(const std::string& name) { accepted_volumes_.insert(name); }
  // Follows docs/recovery.md for stores that the recovery has not seen, and for their volumes.
  void resolve_unseen_stores(Operator& administrator);
  // True from a restore or readmission until the recovery has succeeded.
  bool is_pending() const { return is_pending_; }

 private:
  // True if `--lost` for the absent hosts would leave a write only to the rolled-back store.
  bool would_abandon_last_copy();
  void create_recovery();
  void back_up_metadata();
  void schedule_absences(Duration loss_delay);
  void end_absences();
  void schedule_repetition();
  void check_generation(const KeyValue& change);
  void check_rebuilt_records(const proto::Generation& generation);
  // True if a store that the last recovery must have surveyed has the volume's marker, and the
  // marker is newer than the record that etcd had.
  bool has_surveyed_marker(VolumeId id) const;
  // True if the store is undamaged and etcd has its watermark, so that it needs no --force.
  bool is_store_verifiable(const Host& host, const std::string& path) const;
  // Counts the hosts with a counted member that the last recovery must have surveyed.
  size_t count_intact_hosts(const proto::VolumeRecord& record) const;
  void permit_abandoning_lost_members();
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
  std::set<std::string> absent_hosts_;  // Recoveries declare them lost, and accept no volume.
  std::set<std::string> accepted_volumes_;
  std::map<VolumeId, Revision> frozen_revisions_;  // Of the deleted volumes' records in etcd.
  std::set<std::string> declared_lost_hosts_;  // By the last recovery that has frozen the metadata.
  std::set<VolumeId> revived_ids_;             // Deleted, and then restored by a recovery.
  Duration freeze_time_{};
  bool is_partial_ = false;  // The last recovery has lacked hosts or devices that will return.
  bool is_pending_ = false;
  bool has_host_list_ = true;
  bool has_readmitted_store_ = false;
  int repetition_count_ = 0;  // Of further recoveries after one with all hosts.
  recovery::Snapshot metadata_backup_;
  recovery::SnapshotReader backup_reader_;
  Timer timer_;
  std::optional<recovery::MetadataRecovery> recovery_;
};

}  // namespace remora::sim
