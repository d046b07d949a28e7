// The copy of its volume's record that each replica keeps, from which etcd can be rebuilt.
#pragma once

#include "proto/records.pb.h"
#include "store/contract/store.h"

namespace remora {

// Orders the copies of one volume's record. A claim ranks below the record from which it was made:
// it has served nothing, and it may have been made in an etcd that had lost data.
bool is_newer_record(const proto::VersionedRecord& first, const proto::VersionedRecord& second);

// True if `first` has a change to the snapshots that `second` lacks, and no takeover or recovery
// lies between them.
bool has_newer_snapshots(const proto::VolumeRecord& first, const proto::VolumeRecord& second);

// Returns the highest epoch in which records can exist, as far as `record` knows.
Epoch get_last_writable_epoch(const proto::VolumeRecord& record);
// True if `stored` shows an opened epoch, a member or a change to the snapshots that a takeover
// from `record` would miss, or another claim of the same epoch.
bool is_outdated_record(const proto::VolumeRecord& record, const proto::VersionedRecord& stored);

// True if a replica with `stored` knows of a commit beyond the end that `record` has for its epoch.
// A takeover has then missed acknowledged writes, and later epochs reuse their sequences.
bool has_lost_writes(const proto::VersionedRecord& stored, Sequence commit_point,
                     const proto::VolumeRecord& record);

// Has revision zero if the replica has no copy.
proto::VersionedRecord decode_label(const std::string& label);
proto::VersionedRecord load_record(const Replica& replica);
// Returns the newer copy, with the latest claim and snapshots that either has. A direct successor
// stays until a copy without one has reached its epoch.
proto::VersionedRecord merge_records(const proto::VersionedRecord& stored,
                                     const proto::VersionedRecord& copy);
// Merges `copy` into the label, and applies the record's size and snapshots to the replica. Ignores
// a record with `missing_proof`, which may be older than the stored one whatever its revision, and
// one that has lost writes of the replica.
void store_record(Replica& replica, const proto::VersionedRecord& copy);
void store_record(Replica& replica, const proto::VolumeRecord& record, int64_t revision);
// Call before applying a commit point of `epoch`, so that has_lost_writes() can attribute it.
void store_commit_epoch(Replica& replica, Epoch epoch);
// Records that the replica is confirmed in its store's boot `boot_count`.
void store_confirmation(Replica& replica, uint64_t boot_count);

}  // namespace remora
