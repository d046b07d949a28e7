#include "store/replica/damage_marks.h"

#include <ranges>

namespace remora::store {

std::vector<BlockVersion> DamageMarks::get_versions() const {
  const auto versions = std::views::keys(next_versions_);
  return {versions.begin(), versions.end()};
}

void DamageMarks::add_mark(const BlockVersion& version, Sequence next_version) {
  next_versions_[version] = next_version;
  blocks_.add(version.block, version.block + 1);
}

void DamageMarks::apply_write(BlockIndex first_block, BlockIndex end_block, Sequence version,
                              const SnapshotSet& snapshots) {
  auto mark = next_versions_.lower_bound({first_block, Sequence()});
  while (mark != next_versions_.end() && mark->first.block < end_block) {
    auto& [damaged, next_version] = *mark;
    if (damaged.version <= version && !snapshots.retains_version(damaged.version, version)) {
      mark = erase_mark(mark);
      continue;
    }
    if (damaged.version < version) next_version = std::min(next_version, version);
    ++mark;
  }
}

void DamageMarks::apply_deletions(const SnapshotSet& snapshots) {
  for (auto mark = next_versions_.begin(); mark != next_versions_.end();) {
    const auto& [damaged, next_version] = *mark;
    const bool is_kept =
        next_version == kEndOfStream || snapshots.retains_version(damaged.version, next_version);
    mark = is_kept ? std::next(mark) : erase_mark(mark);
  }
}

void DamageMarks::remove_chunk(ChunkIndex chunk) {
  auto mark = next_versions_.lower_bound({get_first_block(chunk), Sequence()});
  while (mark != next_versions_.end() && get_chunk(mark->first.block) == chunk)
    mark = erase_mark(mark);
}

DamageMarks::Marks::iterator DamageMarks::erase_mark(Marks::iterator mark) {
  const BlockIndex block = mark->first.block;
  mark = next_versions_.erase(mark);
  const auto other = next_versions_.lower_bound({block, Sequence()});
  if (other == next_versions_.end() || other->first.block != block)
    blocks_.remove(block, block + 1);
  return mark;
}

void DamageMarks::encode_marks(proto::ReplicaCheckpoint& message) const {
  for (const auto& [damaged, next_version] : next_versions_) {
    message.add_damaged_blocks(damaged.block.value());
    message.add_damaged_versions(damaged.version.value());
    message.add_damaged_next_versions(next_version.value());
  }
}

bool DamageMarks::decode_marks(const proto::ReplicaCheckpoint& message) {
  const int mark_count = message.damaged_blocks_size();
  const auto& next_versions = message.damaged_next_versions();
  if (message.damaged_versions_size() != mark_count ||
      (!next_versions.empty() && next_versions.size() != mark_count)) {
    return false;
  }
  for (int index = 0; index < mark_count; ++index) {
    add_mark({BlockIndex(message.damaged_blocks(index)), Sequence(message.damaged_versions(index))},
             next_versions.empty() ? kEndOfStream : Sequence(next_versions[index]));
  }
  return true;
}

}  // namespace remora::store
