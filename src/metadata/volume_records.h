// Reading and swapping a volume's record together with the keys that are derived from it.
#pragma once

#include <array>

#include "base/types.h"
#include "io/key_value_store.h"
#include "metadata/encoding.h"
#include "proto/peer.pb.h"
#include "proto/records.pb.h"

namespace remora::metadata {

using VersionedVolume = Versioned<proto::VolumeRecord>;

inline constexpr int kMaxMembers = 16;

// A linearizable read. Fails with kNotFound if the volume was deleted.
void read_volume(KeyValueStore& store, VolumeId volume, ResultCallback<VersionedVolume> done);

// The one way to create (current.revision == 0), change or delete (next == nullptr) a record.
// conditions[0] is the record's key at current.revision. A creation has conditions[1]: the name
// key does not exist. The transaction also:
// - adds a tombstone for each member that `next` no longer lists;
// - if the epoch, attachment, successor, size or limits change, rewrites the attachment key on the
//   hosts of list_attachments(next), and deletes it on hosts that are no longer named.
Transaction make_volume_transaction(const VersionedVolume& current,
                                    const proto::VolumeRecord* next);
// Records that `volume` was deleted after each of its records below `revision`.
Transaction::Put make_deletion_put(VolumeId volume, Revision revision,
                                   uint64_t checked_snapshots_version = 0);
// Returns a revision at which the volume of `copy` has existed. A claim has only that of its
// generation's start.
Revision get_last_revision(const proto::VersionedRecord& copy);

// Returns the attachment that owns or claims the record's epoch.
inline const proto::Attachment& get_owner(const proto::VolumeRecord& record) {
  return record.has_deputy() ? record.deputy() : record.attachment();
}
// Returns the attachment, the successor's and the deputy. An absent one has no host.
inline std::array<const proto::Attachment*, 3> list_attachments(const proto::VolumeRecord& record) {
  return {&record.attachment(), &record.successor().attachment(), &record.deputy()};
}
// Returns null if `record` does not list `replica`.
const proto::Member* find_member(const proto::VolumeRecord& record, ReplicaId replica);
proto::Ownership make_ownership(const proto::VolumeRecord& record);
proto::ReplicaAddress make_replica_address(VolumeId volume, const proto::Member& member);

}  // namespace remora::metadata
