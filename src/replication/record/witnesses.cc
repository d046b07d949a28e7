#include "replication/record/witnesses.h"

#include <algorithm>
#include <utility>

#include "metadata/volume_records.h"

namespace remora {
namespace {

int count_witness_hosts(const proto::VolumeRecord& record) {
  return count_member_hosts(record, &proto::Member::is_witness);
}

void mark_unannounced(proto::VolumeRecord& record, proto::Member& member) {
  member.set_is_unannounced(true);
  member.clear_is_waived();  // Its store has been readmitted.
  record.set_membership_version(record.membership_version() + 1);
}

}  // namespace

int count_member_hosts(const proto::VolumeRecord& record, MemberPredicate predicate) {
  const auto& members = record.members();
  int host_count = 0;
  for (auto member = members.begin(); member != members.end(); ++member) {
    const auto is_match_on_host = [&](const proto::Member& other) {
      return other.host() == member->host() && predicate(other);
    };
    host_count += std::ranges::find_if(members, is_match_on_host) == member ? 1 : 0;
  }
  return host_count;
}

bool is_possible_witness(const proto::VolumeRecord& record, const proto::Member& member) {
  return member.is_witness() || !member.is_excluded() || record.witness_quorum() == 0;
}

bool is_record_proven(const proto::VolumeRecord& record, MemberPredicate is_seen) {
  const int unseen_host_count = count_member_hosts(record, [&](const proto::Member& member) {
    return is_possible_witness(record, member) && !is_seen(member);
  });
  return std::cmp_less(unseen_host_count,
                       record.is_shrinking() ? kCopyCount - 1 : compute_witness_quorum(record));
}

bool has_all_witnesses(const proto::VolumeRecord& record) {
  return count_witness_hosts(record) >= kWitnessHostCount;
}

bool is_surplus_witness(const proto::VolumeRecord& record, const proto::Member& member) {
  if (!member.is_witness() || !member.is_excluded()) return false;
  // Of several excluded witnesses, those with the highest ids stay.
  const auto is_remaining = [&](const proto::Member& other) {
    return other.is_witness() && (!other.is_excluded() || other.replica_id() > member.replica_id());
  };
  return count_member_hosts(record, is_remaining) >= kWitnessHostCount ||
         std::ranges::any_of(record.members(), [&](const proto::Member& other) {
           return other.host() == member.host() && is_remaining(other);
         });
}

void initialize_witnesses(proto::VolumeRecord& record) {
  if (count_witness_hosts(record) != 0) return;
  for (proto::Member& member : *record.mutable_members()) {
    member.set_is_witness(true);
    member.set_is_unannounced(false);
  }
  record.set_witness_quorum(compute_witness_quorum(record));
}

void update_witnesses(const proto::VolumeRecord& previous, proto::VolumeRecord& next) {
  initialize_witnesses(next);
  for (proto::Member& member : *next.mutable_members()) {
    const proto::Member* before = metadata::find_member(previous, ReplicaId(member.replica_id()));
    if (before == nullptr || is_surplus_witness(previous, *before)) member.set_is_witness(false);
    if (before == nullptr || (before->is_excluded() && !member.is_excluded()))
      mark_unannounced(next, member);
  }
}

void revoke_announcement(proto::VolumeRecord& record, ReplicaId id) {
  for (proto::Member& member : *record.mutable_members()) {
    if (ReplicaId(member.replica_id()) != id) continue;
    member.set_is_witness(false);
    mark_unannounced(record, member);
  }
}

bool is_witness_candidate(const proto::Member& member) {
  return !member.is_excluded() && (member.is_unannounced() || !member.is_witness());
}

void record_announcements(proto::VolumeRecord& record, MemberPredicate is_announced) {
  // Three of five witnesses need not intersect a quorum of the previous three.
  const bool admits_only_one = count_witness_hosts(record) <= kCopyCount;
  for (proto::Member& member : *record.mutable_members()) {
    if (!is_witness_candidate(member) || !is_announced(member)) continue;
    member.set_is_unannounced(false);
    member.set_is_witness(true);
    if (admits_only_one) break;
  }
  record.set_witness_quorum(std::max(record.witness_quorum(), compute_witness_quorum(record)));
}

uint32_t compute_witness_quorum(const proto::VolumeRecord& record) {
  return std::min((count_witness_hosts(record) / 2) + 1, kCopyCount);
}

void finish_shrinking(proto::VolumeRecord& record) {
  record.clear_is_shrinking();
  record.set_witness_quorum(compute_witness_quorum(record));
}

}  // namespace remora
