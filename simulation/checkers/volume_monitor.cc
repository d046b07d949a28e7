#include "simulation/checkers/volume_monitor.h"

#include "metadata/encoding.h"
#include "metadata/generation_guard.h"
#include "metadata/keys.h"
#include "metadata/unproven_records.h"
#include "simulation/checkers/clone_checker.h"

namespace remora::sim {
namespace {

std::string describe_record(const proto::VolumeRecord& record) {
  std::string text = fmt::format("epoch={} opened_epoch={} last_end={} attachment={:016x}@{}",
                                 record.epoch(), record.opened_epoch(), record.last_end(),
                                 record.attachment().id(), record.attachment().host());
  if (record.attachment().is_internal()) text += " internal";
  if (record.has_deputy()) text += " deputy@" + record.deputy().host();
  if (record.attachment().transfer_id() != 0) text += " transfer";
  if (record.is_importing()) text += " importing";
  if (record.is_forced()) text += " forced";
  if (record.has_missing_proof()) text += " unproven";
  for (const proto::Snapshot& snapshot : record.snapshots()) {
    text += fmt::format(" {}={}{}", snapshot.name(), snapshot.sequence(),
                        snapshot.deletion_id() != 0 ? ",deleting" : "");
  }
  if (record.has_successor()) {
    const proto::Successor& successor = record.successor();
    text += fmt::format(" successor={:016x}@{} reserved_epoch={}{}", successor.attachment().id(),
                        successor.attachment().host(), successor.reserved_epoch(),
                        successor.is_abort() ? " abort" : "");
  }
  for (const proto::Member& member : record.members()) {
    text += fmt::format(" {}={:016x}@{}", proto::Role_Name(member.role()), member.replica_id(),
                        member.host());
    if (member.is_excluded()) text += ",excluded";
    if (member.is_unannounced()) text += ",unannounced";
    if (!member.is_witness()) text += ",no-witness";
  }
  return text;
}

// A forced claim, or a successor's, ends the owner's attachment at once.
bool is_claim_by_owner(const proto::VolumeRecord& record) {
  return record.opened_epoch() < record.epoch() && !record.is_forced() &&
         record.attachment().id() != record.successor().attachment().id();
}

}  // namespace

VolumeMonitor::VolumeMonitor(Environment& environment)
    : environment_(environment),
      observer_id_(environment.etcd.add_observer([this](const std::vector<KeyValue>& changes) {
        if (changes.empty()) handle_restore();
        for (const KeyValue& change : changes) {
          if (change.key.starts_with(metadata::kVolumePrefix)) handle_change(change);
        }
      })) {}

void VolumeMonitor::mark_unrecoverable(VolumeId id) {
  for (const auto& [other_id, volume] : volumes_) {
    volume->is_unrecoverable |=
        other_id == id || std::ranges::count(volume->record.lineage().ancestors(), id.value(),
                                             &proto::Ancestor::volume_id) != 0;
  }
}

std::vector<MonitoredVolume*> VolumeMonitor::list_live_volumes() {
  std::vector<MonitoredVolume*> volumes;
  for (const auto& [id, volume] : volumes_) {
    if (!volume->is_deleted() && !volume->is_unrecoverable) volumes.push_back(volume.get());
  }
  return volumes;
}

std::vector<MonitoredVolume*> VolumeMonitor::list_revived_volumes() {
  std::vector<MonitoredVolume*> volumes;
  for (const auto& [id, volume] : volumes_) {
    if (volume->is_deleted() && read_key(*volume).revision != 0) volumes.push_back(volume.get());
  }
  return volumes;
}

proto::VolumeRecord VolumeMonitor::read_record(const MonitoredVolume& volume) const {
  return metadata::decode_value<proto::VolumeRecord>(read_key(volume))
      .value_or(proto::VolumeRecord());
}

void VolumeMonitor::observe_release(MonitoredVolume& volume, const RecordHeader& release) {
  volume.ownership.observe_release(release);
  if (!on_change_ || volume.is_deleted()) return;
  if (volume.record.has_successor() || release.successor_id != AttachmentId()) on_change_(volume);
}

void VolumeMonitor::handle_restore() {
  for (MonitoredVolume* volume : list_live_volumes()) {
    volume->is_rolled_back = read_key(*volume).value != metadata::encode_value(volume->record);
  }
}

void VolumeMonitor::handle_recovery(bool is_partial) {
  environment_.etcd.set_restored(false);
  is_restore_detectable_ = false;
  for (MonitoredVolume* volume : list_live_volumes()) {
    if (read_key(*volume).revision != 0) continue;
    volume->is_rolled_back = true;
    volume->is_omitted = true;
    if (is_partial) continue;
    if (volume->durability.get_commit_point() != Sequence()) {
      environment_.report_violation("volume not recovered: volume={}", volume->record.name());
    }
    volume->record.clear_attachment();
    volume->record.clear_members();
  }
}

void VolumeMonitor::check_confirmed_changes() {
  for (const auto& [id, volume] : volumes_) {
    const auto record = metadata::decode_value<proto::VolumeRecord>(read_key(*volume));
    if (!record.ok()) continue;
    const auto report_if = [&](bool is_undone, const char* command) {
      if (!is_undone) return;
      environment_.report_violation("confirmed {} undone: volume={}", command, record->name());
    };
    report_if(volume->confirmed.is_deleted, "deletion");
    report_if(record->size_bytes() < volume->confirmed.size_bytes, "resize");
    report_if(record->limits_version() < volume->confirmed.limits_version, "limit");
  }
}

void VolumeMonitor::clear_confirmed_changes() {
  for (const auto& [id, volume] : volumes_) volume->confirmed = {};
}

bool VolumeMonitor::has_rollback_hidden(const MonitoredVolume& volume, AttachmentId id) const {
  if (!is_restore_detectable_ || !volume.is_rolled_back) return false;
  const auto outdated = metadata::decode_value<proto::VolumeRecord>(read_key(volume));
  return volume.record.attachment().id() == id.value() &&
         (!outdated.ok() || outdated->attachment().id() != id.value());
}

bool VolumeMonitor::is_metadata_frozen() const {
  return metadata::decode_generation(environment_.etcd.read(metadata::kGenerationKey))
      .record.is_frozen();
}

KeyValue VolumeMonitor::read_key(const MonitoredVolume& volume) const {
  return environment_.etcd.read(metadata::get_volume_key(VolumeId(volume.record.id())));
}

void VolumeMonitor::handle_change(const KeyValue& change) {
  // Only a recovery writes while the metadata is frozen.
  const bool is_rebuilt = is_metadata_frozen();
  if (is_rebuilt && change.revision == 0) return;
  std::unique_ptr<MonitoredVolume>& volume =
      volumes_[VolumeId(*metadata::parse_trailing_id(change.key))];
  if (volume != nullptr && volume->is_deleted()) {
    if (is_rebuilt) environment_.record_exemption("deleted volume rebuilt");
    return;
  }
  proto::VolumeRecord next = change.revision != 0
                                 ? *metadata::decode_value<proto::VolumeRecord>(change)
                                 : make_deleted_record(*volume);
  if (spdlog::should_log(spdlog::level::info)) {
    spdlog::info("record of {}: {}", next.name(), describe_record(next));
  }
  if (volume == nullptr) {
    volume = std::make_unique<MonitoredVolume>(environment_, next);
    if (next.has_lineage())
      inherit_content(*volume, get_volume(VolumeId(next.lineage().ancestors(0).volume_id())));
  }
  volume->is_omitted = false;
  if (!metadata::is_data_proven(next)) {
    volume->is_rolled_back = true;
    return;
  }
  if (volume->is_rolled_back && !is_rebuilt) {
    if (ignores_outdated_records_) return;
    if (is_claim_by_owner(next)) return;  // It has no effect until members accept it.
    if (!is_restore_detectable_ || environment_.etcd.is_rollback_known()) {
      return environment_.report_violation("an outdated record changed before the freeze");
    }
    environment_.record_exemption("unnoticed rollback");
    environment_.etcd.set_restored(true);
    if (change.revision != 0) return;  // A deletion's tombstones outlast the recovery.
    volume->record.clear_attachment();
  }
  if (change.revision != 0) volumes_by_name_[next.name()] = volume.get();
  volume->witnesses.handle_record_change({next, change.revision}, is_rebuilt);
  apply_record(*volume, std::move(next), is_rebuilt);
  if (!is_rebuilt) check_ancestors(environment_, *this);
}

proto::VolumeRecord VolumeMonitor::make_deleted_record(const MonitoredVolume& volume) {
  if (volume.has_guest() &&
      !has_rollback_hidden(volume, AttachmentId(volume.record.attachment().id()))) {
    environment_.report_violation("attached volume deleted: volume={}", volume.record.name());
  }
  proto::VolumeRecord record;
  record.set_id(volume.record.id());
  record.set_name(volume.record.name());
  record.set_size_bytes(volume.record.size_bytes());
  return record;
}

void VolumeMonitor::apply_record(MonitoredVolume& volume, proto::VolumeRecord next,
                                 bool is_rebuilt) {
  volume.is_rolled_back = false;
  const proto::VolumeRecord previous = std::exchange(volume.record, std::move(next));
  count_transition(previous, volume.record);
  volume.max_size_bytes = std::max(volume.max_size_bytes, volume.record.size_bytes());
  volume.data.grow(volume.record.size_bytes());
  volume.ownership.handle_record_change(previous, is_rebuilt);
  volume.durability.handle_record_change(is_rebuilt);
  volume.snapshots.handle_record_change();
  if (!is_rebuilt && previous.rollback_snapshot_id() != 0 && !volume.record.is_importing() &&
      !volume.is_deleted()) {
    ++environment_.counters["record: rollback finished"];
    volume.data.roll_back_sectors(volume.snapshots.get_content(previous.rollback_snapshot_id()));
  }
  if (on_change_ && !volume.is_deleted()) on_change_(volume);
}

void VolumeMonitor::count_transition(const proto::VolumeRecord& previous,
                                     const proto::VolumeRecord& next) {
  const auto count_if = [this](bool condition, const char* name) {
    if (condition) ++environment_.counters[name];
  };
  const bool is_opened = next.opened_epoch() > previous.opened_epoch();
  const bool is_handover = is_opened && next.epoch() > previous.epoch();
  count_if(is_handover && !previous.successor().is_abort(), "record: handover");
  count_if(is_handover && previous.successor().is_abort(), "record: handover by abort");
  count_if(is_handover && !previous.has_successor(), "record: direct handover");
  count_if(is_opened && next.has_deputy(), "record: takeover by a deputy");
  count_if(is_opened && !is_handover, "record: takeover");
  count_if(is_opened && !is_handover && next.attachment().id() != previous.attachment().id(),
           "record: takeover that obeyed a release");
  count_if(next.epoch() > previous.epoch() && previous.opened_epoch() < previous.epoch(),
           "record: claim over a running takeover");
  count_if(next.lineage().has_flattened_sequence() && !previous.lineage().has_flattened_sequence(),
           "record: flatten ended");
  count_if(next.size_bytes() > previous.size_bytes(), "record: resize");
  count_if(next.size_bytes() < previous.size_bytes(), "record: resize undone");
  count_if(next.members_size() > previous.members_size(), "record: member added");
  count_if(next.members_size() < previous.members_size(), "record: member removed");
}

}  // namespace remora::sim
