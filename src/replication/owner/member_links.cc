#include "replication/owner/member_links.h"

#include <bit>

#include "base/check.h"

namespace remora {

MemberMask MemberLinks::update(const proto::VolumeRecord& record) {
  REMORA_CHECK_LE(record.members_size(), metadata::kMaxMembers);
  const MemberMask removed = select([&](const MemberLink& link) {
    return metadata::find_member(record, link.address.replica_id) == nullptr;
  });
  std::erase_if(links_, [&](const auto& link) { return (link->bit & removed) != 0; });
  for (const proto::Member& member : record.members()) {
    if (MemberLink* link = find_link(ReplicaId(member.replica_id()))) {
      link->is_announced = !member.is_unannounced() || (link->is_announced && link->is_counted());
      link->member = member;
      continue;
    }
    const MemberMask used = select([](const MemberLink&) { return true; });
    links_.emplace_back(new MemberLink{
        .member = member,
        .address = decode_address(metadata::make_replica_address(VolumeId(record.id()), member)),
        .channel = host_.share_channel(member),
        .bit = static_cast<MemberMask>(1U << std::countr_one(used)),
        .is_local = member.host() == host_.host_name,
        .is_announced = !member.is_unannounced()});
  }
  spreads_over_zones_ = record.spreads_over_zones();
  if (!update_locations()) update_masks();
  return removed;
}

bool MemberLinks::update_locations() {
  bool has_changed = false;
  for (const auto& link : links_) {
    const proto::HostRecord host = host_.directory.get_host(link->member.host());
    if (host.domain().empty() || (host.domain() == link->domain && host.zone() == link->zone))
      continue;
    link->domain = host.domain();
    link->zone = host.zone();
    has_changed = true;
  }
  if (has_changed) update_masks();
  return has_changed;
}

void MemberLinks::update_masks() {
  located_members_ = select([](const MemberLink& link) { return !link.domain.empty(); });
  host_masks_.clear();
  for (const auto& link : links_) {
    host_masks_.push_back(select(
        [&](const MemberLink& other) { return other.member.host() == link->member.host(); }));
    if (link->domain.empty()) continue;
    link->domain_members =
        select([&](const MemberLink& other) { return other.domain == link->domain; });
    link->zone_members = located_members_ & select([&](const MemberLink& other) {
                           return spreads_over_zones_ && other.zone == link->zone;
                         });
  }
}

MemberLink* MemberLinks::find_link(ReplicaId id) const {
  const auto entry = std::ranges::find_if(
      links_, [&](const auto& link) { return link->address.replica_id == id; });
  return entry == links_.end() ? nullptr : entry->get();
}

bool MemberLinks::is_within_append_window(uint64_t uncommitted_bytes) const {
  const bool has_writable_quorum = can_commit(std::mem_fn(&MemberLink::is_accepting_writes));
  return can_commit([&](const MemberLink& link) {
    const bool is_usable =
        has_writable_quorum ? link.is_accepting_writes() : link.state != MemberLink::State::kFailed;
    return is_usable && uncommitted_bytes < link.append_window_bytes;
  });
}

int MemberLinks::count_hosts(MemberMask mask) const {
  int host_count = 0;
  for (const MemberMask host_mask : host_masks_) {
    host_count += (mask & host_mask) != 0 ? 1 : 0;
    mask &= ~host_mask;
  }
  return host_count;
}

std::vector<ReplicaEvidence> MemberLinks::list_evidence(uint64_t min_round) const {
  std::vector<ReplicaEvidence> evidence;
  for (const auto& link : links_) {
    if (link->has_counted_report(min_round))
      evidence.push_back({link->member, *link->session.report});
  }
  return evidence;
}

bool MemberLinks::has_quorum(MemberMask mask) const {
  if (std::popcount(mask) < kCopyCount) return false;
  mask &= select_counted_members();
  return count_hosts(mask) >= kCopyCount;
}

MemberMask MemberLinks::select_counted_members() const {
  return select([](const MemberLink& link) { return link.is_counted() && link.is_announced; });
}

bool MemberLinks::spans_domains(MemberMask members, MemberMask candidates) const {
  const auto is_confined_to = [&](MemberMask group) {
    const MemberMask others = located_members_ & ~group;
    return group != 0 && (members & others) == 0 && (candidates & others) != 0;
  };
  return std::ranges::none_of(links_, [&](const auto& link) {
    return is_confined_to(link->domain_members) || is_confined_to(link->zone_members);
  });
}

bool MemberLinks::can_commit(MemberMask mask) const {
  return has_quorum(mask) && spans_domains(mask & select_counted_members(), located_members_);
}

}  // namespace remora
