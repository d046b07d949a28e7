#pragma once

#include <map>
#include <memory>
#include <vector>

#include "simulation/checkers/data_checker.h"
#include "simulation/checkers/durability_checker.h"
#include "simulation/checkers/ownership_checker.h"
#include "simulation/checkers/snapshot_checker.h"

namespace remora::sim {

// The effects of the commands that have succeeded.
struct ConfirmedChanges {
  uint64_t size_bytes = 0;
  uint64_t limits_version = 0;
  bool is_deleted = false;
};

// One volume's current record and its checkers.
struct MonitoredVolume {
  MonitoredVolume(Environment& environment, proto::VolumeRecord initial_record)
      : record(std::move(initial_record)),
        data(environment, record.name(), record.size_bytes()),
        witnesses(environment),
        durability(environment, record, witnesses),
        ownership(environment, record),
        snapshots(environment, record, durability) {}

  bool is_deleted() const { return record.members().empty(); }
  bool has_guest() const { return record.has_attachment() && !record.attachment().is_internal(); }

  proto::VolumeRecord record;   // Keeps only its id, name and size after deletion.
  bool is_rolled_back = false;  // etcd has an older record than `record`, or none.
  uint64_t max_size_bytes = 0;  // Above the record's size if a recovery has undone a resize.
  bool is_unrecoverable = false;
  bool is_omitted = false;          // A recovery that lacked hosts has not rebuilt the record.
  bool is_confirmed_clone = false;  // Its `volume clone` has succeeded.
  ConfirmedChanges confirmed;
  DataChecker data;
  WitnessChecker witnesses;
  DurabilityChecker durability;
  OwnershipChecker ownership;
  SnapshotChecker snapshots;
};

// Follows every volume record in etcd, without lag. References stay valid after a deletion.
class VolumeMonitor {
 public:
  using ChangeCallback = Callback<void(const MonitoredVolume&)>;

  explicit VolumeMonitor(Environment& environment);
  VolumeMonitor(const VolumeMonitor&) = delete;
  VolumeMonitor& operator=(const VolumeMonitor&) = delete;
  ~VolumeMonitor() { environment_.etcd.remove_observer(observer_id_); }

  // `on_change` runs inside each change of a record and each append of a release, so it may only
  // schedule work.
  void set_change_callback(ChangeCallback on_change) { on_change_ = std::move(on_change); }

  void observe_release(MonitoredVolume& volume, const RecordHeader& release);

  // The change of an outdated record is a violation. After this call and until a recovery, one
  // case is exempt: its writer has not seen the revision decrease. The simulated
  // etcd then reports a restore, so that the seed continues.
  void enable_restore_detection() { is_restore_detectable_ = true; }
  // Exempts every change of an outdated record, and lets etcd report nothing. The checkers keep the
  // record from before the rollback.
  void ignore_outdated_records() { ignores_outdated_records_ = true; }
  // True under the first exemption if `id` is the volume's attachment, but not in etcd's record.
  bool has_rollback_hidden(const MonitoredVolume& volume, AttachmentId id) const;
  bool is_metadata_frozen() const;
  // A recovery has finished. A volume that it has not rebuilt must not have had data, unless the
  // recovery `is_partial`: it lacked hosts that will return.
  void handle_recovery(bool is_partial);
  // A recovery that had every store has finished, so etcd must show each confirmed change.
  void check_confirmed_changes();
  // A recovery lacks stores, which may be those that have confirmed a change.
  void clear_confirmed_changes();

  // Lost stores leave the volume's data unproven, and accepting its record would revive a fenced
  // attachment. Exempts it and its clones from the checks after the faults.
  void mark_unrecoverable(VolumeId id);

  // The volume must have existed.
  MonitoredVolume& get_volume(VolumeId id) { return *volumes_.at(id); }
  // Returns the newest volume of that name.
  MonitoredVolume& get_volume(const std::string& name) { return *volumes_by_name_.at(name); }
  // Omits deleted and unrecoverable volumes.
  std::vector<MonitoredVolume*> list_live_volumes();
  // Deleted volumes that a recovery has rebuilt. Their records are not followed.
  std::vector<MonitoredVolume*> list_revived_volumes();
  // Returns etcd's current record, which `volume.record` does not follow after a deletion.
  proto::VolumeRecord read_record(const MonitoredVolume& volume) const;

 private:
  void handle_restore();
  KeyValue read_key(const MonitoredVolume& volume) const;
  void handle_change(const KeyValue& change);
  // Also checks that the volume had no guest.
  proto::VolumeRecord make_deleted_record(const MonitoredVolume& volume);
  void apply_record(MonitoredVolume& volume, proto::VolumeRecord next, bool is_rebuilt);
  void count_transition(const proto::VolumeRecord& previous, const proto::VolumeRecord& next);

  Environment& environment_;
  uint64_t observer_id_;
  bool is_restore_detectable_ = false;
  bool ignores_outdated_records_ = false;
  std::map<VolumeId, std::unique_ptr<MonitoredVolume>> volumes_;
  std::map<std::string, MonitoredVolume*> volumes_by_name_;
  ChangeCallback on_change_;
};

}  // namespace remora::sim
