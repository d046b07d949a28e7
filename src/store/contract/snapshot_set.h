#pragma once

#include <limits>
#include <span>
#include <vector>

#include "base/types.h"

namespace remora {

// The end of the interval after the last snapshot. No record has this sequence.
inline constexpr Sequence kEndOfStream(std::numeric_limits<uint64_t>::max());

// What is known about a volume's snapshots. A snapshot is a committed sequence, and
// contains each block's highest version up to that sequence. The snapshots divide the
// stream into *intervals*, each of which ends with a snapshot or with kEndOfStream.
//
// A sequence up to `decided_through` that is not listed is *deleted*, permanently. An unlisted one
// above it is unknown. Merging is commutative, associative and idempotent. There is no size limit.
class SnapshotSet {
 public:
  SnapshotSet() = default;
  // `sequences` may have any order and duplicates. Zero and kEndOfStream are ignored.
  SnapshotSet(std::vector<Sequence> sequences, Sequence decided_through);

  // Does nothing if `snapshot` is zero, kEndOfStream or deleted.
  void add_snapshot(Sequence snapshot);
  // Keeps the snapshots that either set lists and neither has deleted.
  void merge_set(const SnapshotSet& other);

  bool empty() const { return sequences_.empty(); }
  bool contains(Sequence snapshot) const;
  bool is_deleted(Sequence snapshot) const {
    return snapshot <= decided_through_ && !contains(snapshot);
  }
  std::span<const Sequence> get_sequences() const { return sequences_; }  // Ascending.
  Sequence get_decided_through() const { return decided_through_; }
  // Returns zero if the set is empty.
  Sequence get_last_snapshot() const { return empty() ? Sequence() : sequences_.back(); }
  // Returns the lowest snapshot at or above `version`, or kEndOfStream.
  Sequence get_interval_end(Sequence version) const;
  // True if a snapshot contains `version` of a block whose next higher version is `next_version`.
  bool retains_version(Sequence version, Sequence next_version) const {
    return get_interval_end(version) < next_version;
  }
  bool operator==(const SnapshotSet&) const = default;

 private:
  std::vector<Sequence> sequences_;
  Sequence decided_through_;
};

}  // namespace remora
