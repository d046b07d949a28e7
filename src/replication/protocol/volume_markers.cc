#include "replication/protocol/volume_markers.h"

#include <algorithm>

namespace remora {
namespace {

// A member's random id is mistaken for a version's with a probability of 2^-40.
constexpr uint64_t kVersionLimit = uint64_t{1} << 24;
constexpr uint64_t kVersionMask = 0x9e3779b97f4a7c15;

void write_marker(Store& store, ReplicaId id, VolumeId volume_id, int64_t revision) {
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

}  // namespace

uint64_t decode_checked_version(ReplicaId id, VolumeId volume_id) {
  const uint64_t version = id.value() ^ volume_id.value() ^ kVersionMask;
  return version < kVersionLimit ? version : 0;
}

void write_volume_marker(Store& store, VolumeId volume_id, int64_t revision,
                         uint64_t checked_version) {
  write_marker(store, ReplicaId(volume_id.value()), volume_id, revision);
  if (checked_version == 0 || checked_version >= kVersionLimit) return;
  write_marker(store, ReplicaId(volume_id.value() ^ kVersionMask ^ checked_version), volume_id,
               revision);
}

void discard_unfinished_volume_markers(Store& store) {
  for (const Replica* replica : store.get_replicas()) {
    const ReplicaInfo info = replica->get_info();
    const bool is_marker = is_volume_marker_id(info.id, info.volume_id) ||
                           decode_checked_version(info.id, info.volume_id) != 0;
    if (is_marker && replica->get_label().empty() && replica->get_commit_point() == Sequence() &&
        replica->get_tails().empty()) {
      store.delete_replica(info.id, 0, [](IoError /*error*/) {});
    }
  }
}

}  // namespace remora
