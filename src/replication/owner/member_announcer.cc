#include "replication/owner/member_announcer.h"

#include "replication/record/witnesses.h"

namespace remora {

bool MemberAnnouncer::announce_members() {
  const auto is_waiting = std::mem_fn(&MemberLink::awaits_announcement);
  if (links_.select(is_waiting) == 0 || !witnesses_.is_record_stored()) return false;
  for (const auto& link : links_) link->is_announced |= is_waiting(*link);
  return true;
}

void MemberAnnouncer::record_witnesses() {
  if (!writer_.is_idle()) return;
  const proto::VolumeRecord& current = writer_.get_volume().record;
  const MemberMask announced = links_.select([](const MemberLink& link) {
    return is_witness_candidate(link.member) && link.is_announced && link.is_counted() &&
           link.session.report;
  });
  const bool can_lower_quorum =
      compute_witness_quorum(current) < current.witness_quorum() && witnesses_.is_record_stored();
  const bool has_surplus = std::ranges::any_of(current.members(), [&](const proto::Member& member) {
    return is_surplus_witness(current, member);
  });
  if (announced == 0 && !can_lower_quorum && !has_surplus) return;
  writer_.submit_change(
      [this, announced, can_lower_quorum](proto::VolumeRecord& record) {
        if (can_lower_quorum) record.set_witness_quorum(compute_witness_quorum(record));
        update_witnesses(writer_.get_volume().record, record);
        record_announcements(record, [&](const proto::Member& member) {
          return (links_.find_link(ReplicaId(member.replica_id()))->bit & announced) != 0;
        });
        return absl::OkStatus();
      },
      [](const absl::Status&) {});
}

}  // namespace remora
