#include "replication/protocol/volume_markers.h"

#include <algorithm>

namespace remora {

void write_volume_marker(Store& store, VolumeId volume_id, int64_t revision) {
  const ReplicaId id(volume_id.value());
  const auto is_current = [&](const DeletedReplica& marker) {
    return marker.id == id && marker.revision >= revision;
  };
  if (store.find_replica(id) != nullptr ||
      std::ranges::any_of(store.get_deleted_replicas(), is_current)) {
    return;
  }
  store.create_replica({id, volume_id, get_chunk_count(kChunkBytes)}, Epoch());
  store.delete_replica(id, revision, [](IoError /*error*/) {});
}

void discard_unfinished_volume_markers(Store& store) {
  for (const Replica* replica : store.get_replicas()) {
    const ReplicaInfo info = replica->get_info();
    if (is_volume_marker_id(info.id, info.volume_id) && replica->get_label().empty() &&
        replica->get_commit_point() == Sequence() && replica->get_tails().empty()) {
      store.delete_replica(info.id, 0, [](IoError /*error*/) {});
    }
  }
}

}  // namespace remora
