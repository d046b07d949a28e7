#include "replication/owner/member_exclusion.h"

#include "replication/record/witnesses.h"

namespace remora {
namespace {

void set_excluded(proto::VolumeRecord& record, const MemberLinks& links, MemberMask members,
                  bool is_excluded) {
  for (proto::Member& member : *record.mutable_members()) {
    if ((links.find_link(ReplicaId(member.replica_id()))->bit & members) != 0) {
      member.set_is_excluded(is_excluded);
    }
  }
}

}  // namespace

MemberMask MemberExclusion::find_excludable_members() const {
  const Instant now = host_.loop.get_time();
  const MemberMask streaming = links_.select([](const auto& link) { return link.is_streaming(); });
  const MemberMask failed_witnesses = links_.select([this](const MemberLink& link) {
    return link.state == MemberLink::State::kFailed &&
           is_possible_witness(writer_.get_volume().record, link.member);
  });
  // While writes wait for a member, its return should not depend on etcd. But if they wait only for
  // a second domain, three failed witnesses would block the takeover that can replace them.
  const bool may_exclude =
      links_.can_commit(streaming) ||
      (links_.has_quorum(streaming) && links_.count_hosts(failed_witnesses) >= kCopyCount);
  return links_.select([&](const MemberLink& link) {
    return link.is_counted() && link.state == MemberLink::State::kFailed &&
           (link.is_reported_lost || (may_exclude && now >= link.failure_time + kExclusionDelay));
  });
}

// The probe shows that etcd accepts writes. A swap that waited for it would keep a member that
// returns meanwhile from counting.
void MemberExclusion::exclude_failed_members() {
  if (is_probing_etcd_ || !writer_.is_idle() || find_excludable_members() == 0) return;
  is_probing_etcd_ = true;
  writer_.probe_etcd(lifetime_.guard([this](const absl::Status& probe_status) {
    is_probing_etcd_ = false;
    if (probe_status.ok()) exclude_members(find_excludable_members());
  }));
}

void MemberExclusion::exclude_members(MemberMask members) {
  if (members == 0 || !writer_.is_idle()) return;
  for (const auto& link : links_) {
    if ((link->bit & members) != 0) link->member.set_is_excluded(true);
  }
  stream_.handle_link_change();
  writer_.submit_change(
      [this, members, commit_point = stream_.get_commit_point()](proto::VolumeRecord& record) {
        set_excluded(record, links_, members, true);
        record.set_committed_sequence(commit_point.value());
        return absl::OkStatus();
      },
      [](const absl::Status&) {});
}

void MemberExclusion::include_returned_members() {
  const MemberMask members = links_.select(
      [](const MemberLink& link) { return link.member.is_excluded() && link.session.report; });
  if (members == 0 || !writer_.is_idle()) return;
  writer_.submit_change(
      [this, members](proto::VolumeRecord& record) {
        set_excluded(record, links_, members, false);
        return absl::OkStatus();
      },
      [](const absl::Status&) {});
}

}  // namespace remora
