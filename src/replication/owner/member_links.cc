#include "replication/owner/member_links.h"

#include <bit>

#include "base/check.h"

namespace remora {

MemberMask MemberLinks::update(const proto::VolumeRecord& record, Revision revision) {
  // An epoch's first heartbeat, with its record, precedes its writes.
  const Revision listing_revision = links_.empty() ? 0 : revision;
  REMORA_CHECK_LE(record.members_size(), metadata::kMaxMembers);
  const MemberMask removed = select([&](const MemberLink& link) {
    return metadata::find_member(record, link.address.replica_id) == nullptr;
  });
  std::erase_if(links_, [&](const auto& link) { return (link->bit & removed) != 0; });
  for (const proto::Member& member : record.members()) {
    if (MemberLink* link = find_link(ReplicaId(member.replica_id()))) {
      if (link->member.is_excluded() && !member.is_excluded()) link->listing_revision = revision;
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
        .listing_revision = listing_revision});
  }
  host_masks_.clear();
  for (const auto& link : links_) {
    host_masks_.push_back(select(
        [&](const MemberLink& other) { return other.member.host() == link->member.host(); }));
    const std::string domain = host_.directory.get_host(link->member.host()).domain();
    link->domain_members = select([&](const MemberLink& other) {
      return !domain.empty() && host_.directory.get_host(other.member.host()).domain() == domain;
    });
  }
  unannounced_members_ = select([](const MemberLink& link) { return link.listing_revision != 0; });
  return removed;
}

bool MemberLinks::update_announcements() {
  if (unannounced_members_ == 0) return false;
  const Revision stored_revision = find_quorum_value(
      Revision{0}, [](const MemberLink& link) { return link.session.stored_revision; });
  const MemberMask previous = unannounced_members_;
  for (const auto& link : links_) {
    const MemberMask witnesses = ~previous & select([&](const MemberLink& other) {
      return other.session.stored_revision >= link->listing_revision;
    });
    if (link->listing_revision > stored_revision || witnesses == 0) continue;
    link->listing_revision = 0;
    unannounced_members_ &= ~link->bit;
  }
  return unannounced_members_ != previous;
}

MemberLink* MemberLinks::find_link(ReplicaId id) const {
  const auto entry = std::ranges::find_if(
      links_, [&](const auto& link) { return link->address.replica_id == id; });
  return entry == links_.end() ? nullptr : entry->get();
}

bool MemberLinks::is_within_append_window(uint64_t uncommitted_bytes) const {
  const bool has_writable_quorum = has_quorum(std::mem_fn(&MemberLink::is_accepting_writes));
  return has_quorum([&](const MemberLink& link) {
    const bool is_usable =
        has_writable_quorum ? link.is_accepting_writes() : link.state != MemberLink::State::kFailed;
    return is_usable && uncommitted_bytes < link.append_window_bytes;
  });
}

bool MemberLinks::has_quorum(MemberMask mask) const {
  if (std::popcount(mask) < kCopyCount) return false;
  int host_count = 0;
  for (size_t index = 0; index < links_.size(); ++index) {
    if ((mask & links_[index]->bit) == 0 || !links_[index]->is_counted()) continue;
    ++host_count;
    mask &= ~host_masks_[index];
  }
  return host_count >= kCopyCount;
}

}  // namespace remora
