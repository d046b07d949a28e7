#pragma once

#include "store/contract/store.h"
#include "store/format/map_rows.h"

namespace remora::store {

// The replicas that a store has deleted. Each is one row, which only one checkpoint writes.
class DeletionMarkers {
 public:
  absl::Status load_rows(MapReader& reader);
  static void write_rows(std::span<const DeletedReplica> markers, MapBatch& batch);

  // Replaces an earlier marker with the same id.
  void add_marker(const DeletedReplica& marker);
  // `loaded` is older than the markers that were added.
  void restore_markers(DeletionMarkers loaded);
  std::vector<DeletedReplica> take_unwritten_markers() { return std::exchange(unwritten_, {}); }
  std::vector<DeletedReplica> get_markers() const;  // By ascending id.

 private:
  absl::btree_map<ReplicaId, DeletedReplica> markers_;
  std::vector<DeletedReplica> unwritten_;
};

}  // namespace remora::store
