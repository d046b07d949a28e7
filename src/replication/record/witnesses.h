// The members that vouch for a volume's record when etcd cannot, as pure functions of the record.
//
// An epoch serves, and a new member counts, only once a quorum of witnesses has stored the record.
// A takeover or a recovery hears from all possible witnesses but fewer than a quorum, so it learns
// of each such record. model/witnesses.pml checks these rules.
#pragma once

#include <absl/functional/function_ref.h>

#include "proto/records.pb.h"

namespace remora {

// With this many witness hosts, a quorum remains after two failures, and every seal intersects it.
inline constexpr int kWitnessHostCount = 5;

using MemberPredicate = absl::FunctionRef<bool(const proto::Member&)>;

// True if `member` may be in the quorum that stores the next change after `record`.
bool is_possible_witness(const proto::VolumeRecord& record, const proto::Member& member);

// True if the members for which `is_seen` holds intersect that quorum. If none of them has stored a
// newer record, no acknowledged write depends on an epoch or a member that `record` lacks.
bool is_record_proven(const proto::VolumeRecord& record, MemberPredicate is_seen);

// True if the record's witnesses are on kWitnessHostCount hosts. No epoch then serves a read or a
// write without a quorum of them.
bool has_all_witnesses(const proto::VolumeRecord& record);

// Makes every member a witness, unless the record has one.
void initialize_witnesses(proto::VolumeRecord& record);

}  // namespace remora
