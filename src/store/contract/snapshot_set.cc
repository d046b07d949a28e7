#include "store/contract/snapshot_set.h"

#include <algorithm>
#include <iterator>

namespace remora {

SnapshotSet::SnapshotSet(std::vector<Sequence> sequences, Sequence decided_through) {
  std::ranges::sort(sequences);
  for (const Sequence snapshot : sequences) add_snapshot(snapshot);
  decided_through_ = decided_through;
}

void SnapshotSet::add_snapshot(Sequence snapshot) {
  if (snapshot <= decided_through_ || snapshot == kEndOfStream) return;
  const auto position = std::ranges::lower_bound(sequences_, snapshot);
  if (position == sequences_.end() || *position != snapshot) sequences_.insert(position, snapshot);
}

void SnapshotSet::merge_set(const SnapshotSet& other) {
  std::vector<Sequence> merged;
  std::ranges::set_union(sequences_, other.sequences_, std::back_inserter(merged));
  std::erase_if(merged, [&](Sequence snapshot) {
    return is_deleted(snapshot) || other.is_deleted(snapshot);
  });
  sequences_ = std::move(merged);
  decided_through_ = std::max(decided_through_, other.decided_through_);
}

bool SnapshotSet::contains(Sequence snapshot) const {
  return std::ranges::binary_search(sequences_, snapshot);
}

Sequence SnapshotSet::get_interval_end(Sequence version) const {
  const auto snapshot = std::ranges::lower_bound(sequences_, version);
  return snapshot == sequences_.end() ? kEndOfStream : *snapshot;
}

}  // namespace remora
