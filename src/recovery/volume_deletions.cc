#include "recovery/volume_deletions.h"

#include <algorithm>

#include "metadata/encoding.h"
#include "metadata/generation.h"
#include "metadata/keys.h"

namespace remora::recovery {

void VolumeDeletions::add_keys(const Snapshot& snapshot) {
  const proto::Generation generation = find_generation(snapshot);
  for (const auto& [key, entry] : snapshot) {
    if (!key.starts_with(metadata::kDeletionPrefix)) continue;
    auto deletion = metadata::decode_value<proto::VolumeDeletion>(entry);
    if (!deletion.ok()) continue;
    // The placement service writes no generation_ids.
    if (generation.id() != 0 &&
        metadata::get_generation(deletion->revision()) == generation.number()) {
      deletion->add_generation_ids(generation.id());
    }
    deletions_.push_back(*std::move(deletion));
  }
}

void VolumeDeletions::add_markers(const proto::Inventory& inventory) {
  std::ranges::copy(inventory.volume_markers(), std::back_inserter(deletions_));
}

std::map<VolumeId, proto::VolumeDeletion> VolumeDeletions::select_final_deletions(
    const std::map<VolumeId, Remains>& volumes) const {
  std::map<VolumeId, proto::VolumeDeletion> final_deletions;
  for (const proto::VolumeDeletion& deletion : deletions_) {
    const VolumeId id(deletion.volume_id());
    if (volumes.contains(id) && !volumes.at(id).precedes_deletion(deletion)) continue;
    proto::VolumeDeletion& newest = final_deletions.try_emplace(id, deletion).first->second;
    if (std::pair(deletion.revision(), deletion.checked_snapshots_version()) >
        std::pair(newest.revision(), newest.checked_snapshots_version())) {
      newest = deletion;
    }
  }
  return final_deletions;
}

}  // namespace remora::recovery
