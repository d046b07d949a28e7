// The members that vouch for a volume's record when etcd cannot, as pure functions of the record.
//
// An epoch serves, and a new member counts, only once a quorum of witnesses has stored the record.
// A takeover or a recovery hears from all possible witnesses but fewer than a quorum, so it learns
// of each such record. model/witnesses.pml checks these rules.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/types.h"
#include "proto/records.pb.h"

namespace remora {

// With this many witness hosts, a quorum remains after two failures.
inline constexpr int kWitnessHostCount = 5;

using MemberPredicate = absl::FunctionRef<bool(const proto::Member&)>;

// Two members in the stores of one host count once.
int count_member_hosts(const proto::VolumeRecord& record, MemberPredicate predicate);

// True if `member` may be in the quorum that stores the next change after `record`.
bool is_possible_witness(const proto::VolumeRecord& record, const proto::Member& member);

// True if the members for which `is_seen` holds intersect that quorum. If none of them has stored a
// newer record, no acknowledged write depends on an epoch or a member that `record` lacks.
bool is_record_proven(const proto::VolumeRecord& record, MemberPredicate is_seen);

// True if the record's witnesses are on kWitnessHostCount hosts.
bool has_all_witnesses(const proto::VolumeRecord& record);

// True for an excluded witness that enough others replace. It votes no more, and the next swap
// dismisses it. An owner that misses that swap therefore uses no witness that a takeover ignores.
bool is_surplus_witness(const proto::VolumeRecord& record, const proto::Member& member);

// Makes every member a witness, unless the record has one.
void initialize_witnesses(proto::VolumeRecord& record);

// Completes each swap from `previous` to `next`: dismisses the surplus witnesses, and marks the
// added and included members as unannounced.
void update_witnesses(const proto::VolumeRecord& previous, proto::VolumeRecord& next);

// For a member whose removal was sent to etcd but is not in `record`. A takeover may have seen the
// removal before a rollback of etcd, so the member must be announced like a new one.
void revoke_announcement(proto::VolumeRecord& record, ReplicaId id);

// True if `member` is not excluded, and the record has yet to list it as an announced witness.
bool is_witness_candidate(const proto::Member& member);

// Makes witnesses of the candidates for which `is_announced` holds.
void record_announcements(proto::VolumeRecord& record, MemberPredicate is_announced);

// Returns a majority of the witness hosts, and at most three. The record's `witness_quorum` is
// never lower, and falls to it only once that many hosts have stored the record, or its predecessor
// with `is_shrinking`.
uint32_t compute_witness_quorum(const proto::VolumeRecord& record);

// For the swap that dismisses a witness after a quorum has stored `is_shrinking`.
void finish_shrinking(proto::VolumeRecord& record);

}  // namespace remora
