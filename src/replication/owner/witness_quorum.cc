#include "replication/owner/witness_quorum.h"

#include <functional>
#include <utility>

#include "metadata/host_stores.h"
#include "replication/record/ownership_state.h"
#include "replication/record/record_changes.h"
#include "replication/record/witnesses.h"

namespace remora {
namespace {

bool is_reachable(const MemberLink& link) { return link.state != MemberLink::State::kFailed; }

}  // namespace

bool WitnessQuorum::is_voter(const MemberLink& link) const {
  const proto::Member& member = *metadata::find_member(record_, link.address.replica_id);
  return member.is_witness() && !is_surplus_witness(record_, member);
}

// The lost stores may have been a later owner's quorum, and may have been replaced one by one. In a
// cluster of three hosts, such an owner cannot have committed a write without the third. It can
// have fenced the record's guest, unless a command has given that guest the volume since the loss.
MemberMask WitnessQuorum::find_expected_members() const {
  const MemberMask kept = links_.select([](const MemberLink& link) { return !link.is_abandoned; });
  const MemberMask lost = kept & links_.select([this](const MemberLink& link) {
    return link.is_reported_lost && is_possible_witness(record_, link.member);
  });
  const bool keeps_guest =
      has_guest(record_) && !is_host_being_fenced(record_, record_.attachment().host());
  const MemberMask waived = links_.select(
      [&](const MemberLink& link) { return link.member.is_waived() || !keeps_guest; });
  const bool is_loss_waived =
      host_.directory.count_hosts() == size_t{kCopyCount} && (lost & ~waived) == 0;
  const uint32_t lost_host_limit = is_loss_waived ? kCopyCount : record_.witness_quorum();
  return std::cmp_less(links_.count_hosts(lost), lost_host_limit) ? kept & ~lost : kept;
}

void WitnessQuorum::waive_lost_members(proto::VolumeRecord& record) const {
  for (proto::Member& member : *record.mutable_members()) {
    const MemberLink* link = links_.find_link(ReplicaId(member.replica_id()));
    if ((link != nullptr && link->is_reported_lost) ||
        metadata::has_lost_store(host_.directory.get_host(member.host()), member)) {
      member.set_is_waived(true);
    }
  }
}

bool WitnessQuorum::has_quorum(LinkPredicate has_voted) const {
  const MemberMask voters = links_.select(std::bind_front(&WitnessQuorum::is_voter, this));
  const MemberMask remaining = voters & find_expected_members();
  const MemberMask votes = remaining & links_.select([&](const MemberLink& link) {
    return !link.is_suspended && has_voted(link);
  });
  if (votes == remaining) return votes != 0;
  return std::cmp_greater_equal(links_.count_hosts(votes), record_.witness_quorum());
}

bool WitnessQuorum::is_record_stored() const {
  return has_quorum([this](const MemberLink& link) {
    return link.session.stored_revision == record_revision_ ||
           link.session.relayed_revision == record_revision_;
  });
}

bool WitnessQuorum::is_seal(LinkPredicate has_replied) const {
  const MemberMask missing = links_.select([&](const MemberLink& link) {
    return is_possible_witness(record_, link.member) && !has_replied(link);
  });
  if (links_.count_hosts(missing) >= kCopyCount && (missing & find_expected_members()) != 0)
    return false;
  return has_quorum(has_replied);
}

bool WitnessQuorum::is_sealed() const {
  return is_seal([](const MemberLink& link) { return link.session.report.has_value(); });
}

Instant WitnessQuorum::find_lease_start() const {
  Instant start = Instant::min();
  for (const auto& candidate : links_) {
    const Instant time = candidate->lease_start;
    if (time > start &&
        has_quorum([&](const MemberLink& link) { return link.lease_start >= time; }))
      start = time;
  }
  return start;
}

MemberMask WitnessQuorum::find_awaited_witnesses(bool is_sealing) const {
  if (is_sealing ? is_seal(is_reachable) : has_quorum(is_reachable)) return 0;
  return find_expected_members() & links_.select([&](const MemberLink& link) {
    return !is_reachable(link) &&
           (is_sealing ? is_possible_witness(record_, link.member) : is_voter(link));
  });
}

}  // namespace remora
