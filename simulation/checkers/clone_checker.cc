#include "simulation/checkers/clone_checker.h"

#include "metadata/snapshots.h"

namespace remora::sim {
namespace {

bool needs_ancestors(const proto::VolumeRecord& record, uint64_t sequence) {
  return !record.lineage().has_flattened_sequence() ||
         sequence < record.lineage().flattened_sequence();
}

}  // namespace

void inherit_content(MonitoredVolume& clone, MonitoredVolume& parent) {
  const proto::Ancestor& snapshot = clone.record.lineage().ancestors(0);
  const std::map<uint64_t, WriteId>& content = parent.snapshots.get_content(snapshot.snapshot_id());
  clone.data.inherit_sectors(parent.data.get_windows(snapshot.size_bytes()), content);
  clone.durability.set_inherited_sectors(content);
}

void check_ancestors(Environment& environment, VolumeMonitor& monitor) {
  for (const MonitoredVolume* volume : monitor.list_live_volumes()) {
    const proto::VolumeRecord& record = volume->record;
    // A recovery may undo a creation that has not succeeded. The check resumes if the record
    // returns.
    if (volume->is_omitted && !volume->is_confirmed_clone && record.opened_epoch() == 0) {
      environment.record_exemption("unconfirmed clone omitted");
      continue;
    }
    const auto is_dependent = [&](const proto::Snapshot& snapshot) {
      return snapshot.deletion_id() == 0 && (volume->snapshots.has_ancestors(snapshot.id()) ||
                                             needs_ancestors(record, snapshot.sequence()));
    };
    if (!needs_ancestors(record, UINT64_MAX) &&
        std::ranges::none_of(record.snapshots(), is_dependent)) {
      continue;
    }
    for (const proto::Ancestor& ancestor : record.lineage().ancestors()) {
      const proto::Snapshot* snapshot = metadata::find_snapshot(
          monitor.get_volume(VolumeId(ancestor.volume_id())).record, ancestor.snapshot_id());
      if (snapshot != nullptr && snapshot->deletion_id() == 0) continue;
      environment.report_violation("a clone has lost an ancestor: volume={} ancestor={}",
                                   record.name(), ancestor.name());
    }
  }
}

std::vector<std::byte> add_inherited_content(const MonitoredVolume& volume, uint64_t sequence,
                                             BlockIndex first_block, const BlockData& blocks) {
  std::vector<std::byte> data(blocks.data.begin(), blocks.data.end());
  if (!needs_ancestors(volume.record, sequence)) return data;
  const std::map<uint64_t, WriteId>& inherited = volume.durability.get_inherited_sectors();
  for (size_t index = 0; index < data.size() / kSectorBytes; ++index) {
    const auto entry = inherited.find((first_block.value() * kSectorsPerBlock) + index);
    if (entry == inherited.end() || blocks.versions[index / kSectorsPerBlock] != Sequence())
      continue;
    encode_sectors(entry->second, entry->first,
                   std::span(data).subspan(index * kSectorBytes, kSectorBytes));
  }
  return data;
}

}  // namespace remora::sim
