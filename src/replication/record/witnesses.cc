#include "replication/record/witnesses.h"

#include <algorithm>

#include "base/types.h"

namespace remora {
namespace {

// Two members in the stores of one host count once.
int count_hosts(const proto::VolumeRecord& record, MemberPredicate predicate) {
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

int count_witness_hosts(const proto::VolumeRecord& record) {
  return count_hosts(record, &proto::Member::is_witness);
}

// A majority, and at most three.
int compute_quorum(const proto::VolumeRecord& record) {
  return std::min((count_witness_hosts(record) / 2) + 1, kCopyCount);
}

}  // namespace

bool is_possible_witness(const proto::VolumeRecord& record, const proto::Member& member) {
  return member.is_witness() || !member.is_excluded() || record.witness_quorum() == 0;
}

bool is_record_proven(const proto::VolumeRecord& record, MemberPredicate is_seen) {
  return count_hosts(record, [&](const proto::Member& member) {
           return is_possible_witness(record, member) && !is_seen(member);
         }) < compute_quorum(record);
}

bool has_all_witnesses(const proto::VolumeRecord& record) {
  return count_witness_hosts(record) >= kWitnessHostCount;
}

void initialize_witnesses(proto::VolumeRecord& record) {
  if (count_witness_hosts(record) != 0) return;
  for (proto::Member& member : *record.mutable_members()) {
    member.set_is_witness(true);
    member.set_is_unannounced(false);
  }
  record.set_witness_quorum(compute_quorum(record));
}

}  // namespace remora
