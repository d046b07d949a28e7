#include "placement/state/volume_catalog.h"

#include <set>

#include "metadata/clones.h"
#include "metadata/keys.h"
#include "metadata/names.h"
#include "metadata/snapshots.h"
#include "placement/state/continuation.h"

namespace remora::placement {

VolumeCatalog::VolumeCatalog(KeyValueStore& store, HostTable& hosts,
                             Callback<void(VolumeId)> on_change, Callback<void()> on_cache_update)
    : store_(store),
      hosts_(hosts),
      on_change_(std::move(on_change)),
      records_(
          store, metadata::kVolumePrefix,
          [this](const std::string& /*key*/, const auto* previous, const auto* current) {
            if (previous != nullptr) remove_from_indexes(previous->record);
            const VolumeId id((current != nullptr ? current : previous)->record.id());
            if (direct_destinations_.contains(id) &&
                (current == nullptr ||
                 current->record.opened_epoch() > direct_destinations_.at(id).source_epoch)) {
              direct_destinations_.erase(id);
            }
            if (current != nullptr) add_to_indexes(*current);
            on_change_(id);
            notify_ancestors(previous, current);
          },
          std::move(on_cache_update)) {}

const VersionedVolume* VolumeCatalog::find_volume(VolumeId volume) const {
  const auto found = volume_by_id_.find(volume);
  return found == volume_by_id_.end() ? nullptr : found->second;
}

const VersionedVolume* VolumeCatalog::find_volume(const std::string& name) const {
  const auto found = volume_by_name_.find(name);
  return found == volume_by_name_.end() ? nullptr : find_volume(found->second);
}

const VolumeCatalog::VolumeIndex& VolumeCatalog::get_volumes_on(const std::string& host) const {
  static const VolumeIndex kNoVolumes;
  const auto found = volumes_by_host_.find(host);
  return found == volumes_by_host_.end() ? kNoVolumes : found->second;
}

std::set<std::string> VolumeCatalog::list_sibling_hosts(const proto::VolumeRecord& record) const {
  const std::string& vm_uuid = record.attachment().vm().uuid();
  const auto siblings = volumes_by_vm_.find(vm_uuid);
  if (siblings == volumes_by_vm_.end()) return {};
  std::set<std::string> hosts;
  for (const auto& [id, other] : siblings->second) {
    if (other->id() == record.id()) continue;
    for (const proto::Member& member : other->members()) {
      if (member.role() != proto::ROLE_SPARE) hosts.insert(member.host());
    }
  }
  return hosts;
}

void VolumeCatalog::read_volume(VolumeId volume, ResultCallback<VersionedVolume> done) {
  records_.read(metadata::get_volume_key(volume), [done = std::move(done)](auto result) mutable {
    if (absl::IsNotFound(result.status())) result = absl::NotFoundError("the volume was deleted");
    done(std::move(result));
  });
}

// A volume's name never changes, so if the cached id still exists, one read is enough.
void VolumeCatalog::read_volume(const std::string& name, ResultCallback<VersionedVolume> done) {
  if (absl::Status status = metadata::validate_volume_name(name); !status.ok()) return done(status);
  const VersionedVolume* cached = find_volume(name);
  if (cached == nullptr) return read_through_name_key(name, std::move(done));
  read_volume(VolumeId(cached->record.id()),
              [this, name, done = std::move(done)](absl::StatusOr<VersionedVolume> result) mutable {
                if (absl::IsNotFound(result.status())) {
                  return read_through_name_key(name, std::move(done));
                }
                done(std::move(result));
              });
}

void VolumeCatalog::merge_volume(const VersionedVolume& volume) {
  records_.merge(metadata::get_volume_key(VolumeId(volume.record.id())), volume);
}

void VolumeCatalog::add_direct_handover(VolumeId volume, uint64_t source_epoch,
                                        const std::string& host) {
  const VersionedVolume* cached = find_volume(volume);
  if (cached == nullptr || cached->record.opened_epoch() > source_epoch) return;
  const auto known = direct_destinations_.find(volume);
  if (known != direct_destinations_.end() && known->second.source_epoch >= source_epoch) return;
  remove_from_indexes(cached->record);
  direct_destinations_[volume] = {host, source_epoch};
  add_to_indexes(*cached);
}

const std::string& VolumeCatalog::get_destination(const proto::VolumeRecord& record) const {
  const auto entry = direct_destinations_.find(VolumeId(record.id()));
  return entry != direct_destinations_.end() ? entry->second.host
                                             : record.successor().attachment().host();
}

std::set<std::string> VolumeCatalog::collect_hosts(const proto::VolumeRecord& record) const {
  std::set<std::string> hosts{get_destination(record)};
  for (const auto* attachment : metadata::list_attachments(record))
    hosts.insert(attachment->host());
  for (const proto::Member& member : record.members()) hosts.insert(member.host());
  hosts.insert(record.unfenced_hosts().begin(), record.unfenced_hosts().end());
  hosts.erase("");
  return hosts;
}

void VolumeCatalog::read_through_name_key(const std::string& name,
                                          ResultCallback<VersionedVolume> done) {
  auto read_record = [this, name](const KeyValue& value, ResultCallback<VersionedVolume> done) {
    if (value.revision == 0) {
      return done(absl::NotFoundError(fmt::format("volume '{}' does not exist", name)));
    }
    const auto entry = metadata::decode_value<proto::VolumeName>(value);
    if (!entry.ok()) return done(entry.status());
    read_volume(VolumeId(entry->volume_id()), std::move(done));
  };
  store_.read(metadata::get_volume_name_key(name),
              lifetime_.guard(on_success(std::move(done), std::move(read_record))));
}

int VolumeCatalog::count_clones(uint64_t snapshot_id) const {
  return clone_counts_.contains(snapshot_id) ? clone_counts_.at(snapshot_id) : 0;
}

void VolumeCatalog::notify_ancestors(const VersionedVolume* previous,
                                     const VersionedVolume* current) {
  const auto is_dependent = [](const VersionedVolume* volume) {
    return volume != nullptr && !metadata::get_required_ancestors(volume->record).empty();
  };
  if (is_dependent(previous) == is_dependent(current)) return;
  const proto::VolumeRecord& record = (is_dependent(current) ? current : previous)->record;
  for (const proto::Ancestor& ancestor : record.lineage().ancestors()) {
    if (volume_by_id_.contains(VolumeId(ancestor.volume_id())))
      on_change_(VolumeId(ancestor.volume_id()));
  }
}

void VolumeCatalog::add_to_indexes(const VersionedVolume& volume) {
  const VolumeId id(volume.record.id());
  volume_by_id_[id] = &volume;
  // The watch may still deliver a deleted volume whose name a newer volume has.
  const VersionedVolume* namesake = find_volume(volume.record.name());
  if (namesake == nullptr || namesake->revision < volume.revision) {
    volume_by_name_[volume.record.name()] = id;
  }
  for (const std::string& host : collect_hosts(volume.record)) {
    volumes_by_host_[host][id] = &volume.record;
  }
  if (const std::string& uuid = volume.record.attachment().vm().uuid(); !uuid.empty()) {
    volumes_by_vm_[uuid][id] = &volume.record;
  }
  if (volume.record.has_predecessor()) {
    volumes_by_source_[volume.record.predecessor().attachment().host()][id] = &volume.record;
  }
  for (const proto::Snapshot& snapshot : volume.record.snapshots()) {
    for (const std::string& host : snapshot.attached_hosts())
      volumes_by_snapshot_host_[host][id] = &volume.record;
  }
  dependents_.add_volume(volume.record);
  snapshot_count_ += volume.record.snapshots_size();
  if (const auto* parent = metadata::find_required_parent(volume.record)) {
    ++clone_count_;
    ++clone_counts_[parent->snapshot_id()];
  }
  reserved_sector_count_ += metadata::compute_reserved_bytes(volume.record) / kSectorBytes;
  hosts_.count_members(volume.record, 1);
  clones_.count_volume(volume.record, 1);
}

void VolumeCatalog::remove_from_indexes(const proto::VolumeRecord& record) {
  const VolumeId id(record.id());
  volume_by_id_.erase(id);
  reserved_sector_count_ -= metadata::compute_reserved_bytes(record) / kSectorBytes;
  dependents_.remove_volume(record);
  snapshot_count_ -= record.snapshots_size();
  if (const auto* parent = metadata::find_required_parent(record)) {
    --clone_count_;
    if (--clone_counts_[parent->snapshot_id()] == 0) clone_counts_.erase(parent->snapshot_id());
  }
  const auto name = volume_by_name_.find(record.name());
  if (name != volume_by_name_.end() && name->second == id) volume_by_name_.erase(name);
  for (const std::string& host : collect_hosts(record)) volumes_by_host_[host].erase(id);
  if (const auto vm = volumes_by_vm_.find(record.attachment().vm().uuid());
      vm != volumes_by_vm_.end()) {
    vm->second.erase(id);
    if (vm->second.empty()) volumes_by_vm_.erase(vm);
  }
  volumes_by_source_[record.predecessor().attachment().host()].erase(id);
  for (const proto::Snapshot& snapshot : record.snapshots()) {
    for (const std::string& host : snapshot.attached_hosts())
      volumes_by_snapshot_host_[host].erase(id);
  }
  hosts_.count_members(record, -1);
  clones_.count_volume(record, -1);
}

}  // namespace remora::placement
