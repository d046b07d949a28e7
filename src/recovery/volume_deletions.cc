#include "recovery/volume_deletions.h"

#include <algorithm>
#include <ranges>

#include "metadata/keys.h"
#include "metadata/volume_records.h"

namespace remora::recovery {

void VolumeDeletions::add_keys(const Snapshot& etcd) {
  for (const auto& [key, entry] : etcd) {
    if (!key.starts_with(metadata::kDeletionPrefix)) continue;
    const auto deletion = metadata::decode_value<proto::VolumeDeletion>(entry);
    if (deletion.ok()) key_revisions_[VolumeId(deletion->volume_id())] = deletion->revision();
  }
}

void VolumeDeletions::add_markers(const std::string& host, const proto::Inventory& inventory) {
  for (const proto::VolumeDeletion& deletion : inventory.volume_markers()) {
    Revision& revision = marker_revisions_[VolumeId(deletion.volume_id())][host];
    revision = std::max(revision, deletion.revision());
  }
}

bool VolumeDeletions::has_key_after(VolumeId id, Revision revision) const {
  const auto entry = key_revisions_.find(id);
  return entry != key_revisions_.end() && entry->second > revision;
}

std::set<std::string> VolumeDeletions::list_hosts_with_marker_after(VolumeId id,
                                                                    Revision revision) const {
  const auto entry = marker_revisions_.find(id);
  if (entry == marker_revisions_.end()) return {};
  std::set<std::string> hosts;
  for (const auto& [host, marker_revision] : entry->second) {
    if (marker_revision > revision) hosts.insert(host);
  }
  return hosts;
}

void VolumeDeletions::remove_volume(VolumeId id) {
  key_revisions_.erase(id);
  marker_revisions_.erase(id);
}

std::map<std::string, std::string> VolumeDeletions::make_keys(bool includes_markers) const {
  // Volumes share keys, and the newest deletion wins.
  std::map<std::string, std::pair<Revision, VolumeId>> newest_deletions;
  const auto add_deletion = [&](VolumeId id, Revision revision) {
    auto& newest = newest_deletions[metadata::get_deletion_key(id)];
    newest = std::max(newest, std::pair(revision, id));
  };
  for (const auto& [id, revision] : key_revisions_) add_deletion(id, revision);
  if (includes_markers) {
    for (const auto& [id, revisions] : marker_revisions_) {
      add_deletion(id, std::ranges::max(std::views::values(revisions)));
    }
  }
  std::map<std::string, std::string> values;
  for (const auto& [key, deletion] : newest_deletions) {
    values[key] = metadata::make_deletion_put(deletion.second, deletion.first).value;
  }
  return values;
}

}  // namespace remora::recovery
