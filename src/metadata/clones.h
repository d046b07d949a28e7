// What a clone needs from its ancestors. Performs no I/O.
#pragma once

#include <absl/status/statusor.h>

#include "proto/records.pb.h"

namespace remora::metadata {

// A new clone with more ancestors than this flattens itself.
inline constexpr int kMaxLastingCloneDepth = 4;
inline constexpr int kMaxCloneDepth = 16;

using Ancestors = google::protobuf::RepeatedPtrField<proto::Ancestor>;

// Returns the ancestors that the volume's content at `sequence` depends on.
const Ancestors& get_ancestors(const proto::VolumeRecord& record, uint64_t sequence = UINT64_MAX);
// The result never changes, because clones and open readers of the snapshot keep a copy of it.
const Ancestors& get_ancestors(const proto::VolumeRecord& record, const proto::Snapshot& snapshot);
// Records that the volume inherits nothing from `committed_sequence` on, unless it has a later
// snapshot. Does nothing if the record has a `flattened_sequence`.
void record_flatten_end(proto::VolumeRecord& record, uint64_t committed_sequence);
// Returns VOLUME@SNAPSHOT until a flatten has finished, and otherwise an empty string.
std::string get_parent_name(const proto::VolumeRecord& record);
// Returns the ancestors that the volume or one of its snapshots needs.
const Ancestors& get_required_ancestors(const proto::VolumeRecord& record);
// Returns the first of those, or null.
const proto::Ancestor* find_required_parent(const proto::VolumeRecord& record);

proto::Ancestor make_ancestor(const proto::VolumeRecord& record, const proto::Snapshot& snapshot);
// Returns the snapshot, followed by its ancestors.
absl::StatusOr<Ancestors> list_layers(const proto::VolumeRecord& record,
                                      const std::string& snapshot_name);
// Returns the lineage of a new clone of `parent`'s snapshot.
absl::StatusOr<proto::Lineage> make_lineage(const proto::VolumeRecord& parent,
                                            const std::string& snapshot_name);

// The etcd keys with this prefix are those of the volumes that require the snapshot. Each value is
// the volume's name.
std::string get_clone_prefix(uint64_t volume_id, uint64_t snapshot_id);
// Returns an empty string if the volume requires no parent.
std::string get_clone_key(const proto::VolumeRecord& record);

}  // namespace remora::metadata
