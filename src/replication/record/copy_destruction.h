// Every rule that permits the destruction of a copy, as pure predicates.
//
// Invariant: remora itself never takes a committed write from three hosts to two, not even to make
// room for a repair. Each rule needs current answers of other hosts. A member that is silent has no
// ReplicaEvidence, and so never counts toward a permission.
//
//   Step                         Other hosts must have
//   trim of a spare              three complete full members
//   removal of a member          three complete full members
//   ... of an incomplete one     every committed write, three times
//   deletion of a removed one    three members with all that it has completely
//   deletion without a record    two deletion markers, after a deletion in etcd
//   deletion after a salvage     nothing, but the replica has no later write
//   format of a defective store  every committed write, and one or two full members
//
// The last threshold is lower because such a store is no longer a copy.
#pragma once

#include <optional>
#include <span>

#include "metadata/volume_records.h"
#include "replication/record/replica_report.h"

namespace remora {

// One listed member's answer to a heartbeat or an inspection.
struct ReplicaEvidence {
  proto::Member member;
  ReplicaReport report;
  bool is_deleted = false;            // It has a deletion marker, and the reports are empty.
  proto::ReplicaReport inspection{};  // With the coverage, which a heartbeat's answer lacks.
};
using EvidenceSpan = std::span<const ReplicaEvidence>;

// In the next three, `evidence` has only members that count toward commits.

// Returns the sequence through which a spare may drop its writes.
Sequence find_trim_sequence(EvidenceSpan evidence);
// `evidence` was requested after the removed member had stopped counting, at `commit_point`.
bool may_remove_member(EvidenceSpan evidence, Sequence commit_point);
// The same for an incomplete member, from inspections. It counts incomplete members and spares,
// chunk by chunk. `highest_trim` is the highest one that this epoch has sent.
bool may_remove_incomplete_member(EvidenceSpan evidence, Sequence commit_point,
                                  Sequence highest_trim, uint64_t chunk_count);

// True if `volume` shows that the replica `id`, whose label is `stored`, is no longer a member.
bool is_replica_unlisted(ReplicaId id, const proto::VersionedRecord& stored,
                         const metadata::VersionedVolume& volume);
// Returns the sequence through which other hosts must be complete before an unlisted replica with
// `coverage` is deleted. `is_removed` is true if an owner has written its tombstone.
Sequence get_required_sequence(const Coverage& coverage, bool is_removed);
// True if a replica with an owner's tombstone needs no evidence: it is complete through no write.
bool may_delete_removed_replica_without_evidence(Sequence required_sequence, bool has_lost_writes);
bool may_delete_unlisted_replica(EvidenceSpan evidence, Sequence required_sequence);

// A replica whose volume has no record in etcd needs both of the next two.

// True if etcd's last deletion of any volume may be that of the volume with the record `stored`.
bool may_be_deleted_in_etcd(const proto::VersionedRecord& stored, Revision last_deletion_revision);
// `evidence` is from the members of the replica's stored record.
bool may_delete_unrecorded_replica(EvidenceSpan evidence);

// True if a replica may have an acknowledged write that follows `end`, the last one of a salvage.
bool has_write_after(const proto::EpochEnd& end, uint64_t commit_point,
                     const google::protobuf::RepeatedPtrField<proto::EpochTail>& tails);

// True if a new member of `volume` may start with the data of the replica `id`, which has
// `tombstone`. Its committed writes must all belong to the volume's history.
bool may_reuse_replica(ReplicaId id, const proto::VersionedRecord& stored, Sequence commit_point,
                       const proto::Tombstone& tombstone, const metadata::VersionedVolume& volume);

// What each volume must have on other hosts before a defective store is erased.
struct Redundancy {
  int full_copy_count = 0;
  bool must_be_unlisted = false;  // No number of copies suffices.
};
inline constexpr Redundancy kRedundancyForMissingStore{.must_be_unlisted = true};
inline constexpr Redundancy kRedundancyForReadableStore{.full_copy_count = kCopyCount - 1};
inline constexpr Redundancy kRedundancyForUnusableStore{.full_copy_count = 1};

// Returns OK or kFailedPrecondition if `record` alone decides whether the replica `id` may be
// erased with its store, and nullopt if check_member_may_be_erased() must decide.
std::optional<absl::Status> decide_erasure_from_record(const proto::VolumeRecord& record,
                                                       ReplicaId id, Redundancy required);
// Fails with kFailedPrecondition unless a defective store with a member of `record` may be erased.
// `evidence` is from other hosts. `commit_point` is that member's, or zero if it is unknown.
absl::Status check_member_may_be_erased(const proto::VolumeRecord& record, EvidenceSpan evidence,
                                        Sequence commit_point, int required_full_copy_count);

}  // namespace remora
