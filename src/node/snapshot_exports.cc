#include "node/snapshot_exports.h"

#include "base/status_macros.h"
#include "metadata/snapshots.h"
#include "replication/snapshot/host_readers.h"

namespace remora {

absl::StatusOr<bool> SnapshotExports::reconcile_volume(const metadata::VersionedVolume& volume) {
  const proto::VolumeRecord& record = volume.record;
  const VolumeId volume_id(record.id());
  bool has_opened = false;
  for (const proto::Snapshot& snapshot : record.snapshots()) {
    if (std::ranges::count(snapshot.attached_hosts(), host_.host_name) == 0) continue;
    if (const auto entry = entries_.find(snapshot.id()); entry != entries_.end()) {
      if (!entry->second.device->has_reader() && entry->second.revision < volume.revision) {
        entry->second.device->set_reader(open_content_reader(host_, record, snapshot));
        has_opened = true;
      }
      entry->second.revision = std::max(entry->second.revision, volume.revision);
      continue;
    }
    auto device = std::make_unique<SnapshotDevice>(
        host_.loop, open_content_reader(host_, record, snapshot), snapshot.size_bytes());
    // The id determines the sockets' paths, and hosts may share their directory.
    const AttachmentId id(snapshot.id() ^ compute_checksum(view_text(host_.host_name)));
    REMORA_ASSIGN_OR_RETURN(
        auto sockets,
        exporter_.create_export(host_.loop,
                                metadata::format_snapshot_name(record.name(), snapshot.name()), id,
                                *device));
    sockets->set_serial(fmt::format("{:016x}", snapshot.id()));
    entries_.emplace(snapshot.id(),
                     Entry{volume_id, volume.revision, std::move(device), std::move(sockets)});
    has_opened = true;
  }
  for (auto& [snapshot_id, entry] : entries_) {
    if (entry.volume_id == volume_id && entry.revision < volume.revision)
      entry.device->set_reader(nullptr);
  }
  erase_unused_exports();
  return has_opened;
}

void SnapshotExports::close_exports(VolumeId id) {
  for (auto& [snapshot_id, entry] : entries_) {
    if (entry.volume_id == id) entry.device->set_reader(nullptr);
  }
  erase_unused_exports();
}

void SnapshotExports::erase_unused_exports() {
  std::erase_if(entries_, [](const auto& entry) {
    return !entry.second.device->has_reader() && entry.second.sockets->get_connection_count() == 0;
  });
}

ExportAddresses SnapshotExports::get_addresses(uint64_t snapshot_id) const {
  const auto entry = entries_.find(snapshot_id);
  if (entry == entries_.end() || !entry->second.device->has_reader()) return {};
  return entry->second.sockets->get_addresses();
}

std::vector<VolumeId> SnapshotExports::list_volumes() const {
  std::vector<VolumeId> ids;
  ids.reserve(entries_.size());
  for (const auto& [snapshot_id, entry] : entries_) ids.push_back(entry.volume_id);
  return ids;
}

}  // namespace remora
