#include "placement/volume_listing.h"

#include <algorithm>

namespace remora::placement {
namespace {

// A page takes the event loop for about 2 ms.
constexpr int kMaxExaminedVolumeCount = 1000;

proto::VolumeState get_state(const proto::VolumeRecord& record) {
  if (record.is_importing()) return proto::VOLUME_STATE_IMPORTING;
  if (!has_guest(record)) return proto::VOLUME_STATE_DETACHED;
  return record.has_successor() ? proto::VOLUME_STATE_MIGRATING : proto::VOLUME_STATE_ATTACHED;
}

// Checks the filters that need only the record.
bool is_candidate(const proto::VolumeRecord& record, const proto::ListVolumesRequest& request) {
  return (request.owner().empty() ||
          (has_guest(record) && record.attachment().host() == request.owner())) &&
         (request.member_host().empty() ||
          std::ranges::count(record.members(), request.member_host(), &proto::Member::host) > 0) &&
         (request.state() == proto::VOLUME_STATE_UNSPECIFIED ||
          request.state() == get_state(record));
}

}  // namespace

proto::VolumeSummary summarize_volume(Context context, const proto::VolumeRecord& record) {
  proto::VolumeSummary summary;
  summary.set_name(record.name());
  summary.set_size_bytes(record.size_bytes());
  summary.set_state(get_state(record));
  summary.set_epoch(record.epoch());
  *summary.mutable_limits() = record.limits();
  if (has_guest(record)) {
    summary.set_owner(record.attachment().host());
    summary.set_migration_destination(record.successor().attachment().host());
  }
  for (const proto::Member& member : record.members()) {
    if (member.role() != proto::ROLE_SPARE &&
        std::ranges::count(summary.replica_hosts(), member.host()) == 0) {
      summary.add_replica_hosts(member.host());
    }
  }
  const VolumeLayout layout = context.make_layout(record);
  summary.set_online_copies(layout.count_hosts(&MemberView::is_online_full));
  summary.set_is_local(layout.count_members([](const MemberView& member) {
    return member.is_online_full() && member.is_local;
  }) > 0);
  return summary;
}

proto::ListVolumesResponse list_volumes(Context context, const proto::ListVolumesRequest& request) {
  const auto& names = context.catalog.get_volumes_by_name();
  auto entry = request.start_after() < request.name_prefix()
                   ? names.lower_bound(request.name_prefix())
                   : names.upper_bound(request.start_after());
  proto::ListVolumesResponse response;
  for (int count = 1; entry != names.end() && entry->first.starts_with(request.name_prefix());
       ++entry, ++count) {
    const proto::VolumeRecord& record = context.catalog.find_volume(entry->second)->record;
    if (is_candidate(record, request)) {
      proto::VolumeSummary summary = summarize_volume(context, record);
      if (!request.is_degraded() || summary.online_copies() < kCopyCount) {
        *response.add_volumes() = std::move(summary);
      }
    }
    if (count == kMaxExaminedVolumeCount ||
        (request.limit() != 0 && std::cmp_equal(response.volumes_size(), request.limit()))) {
      response.set_next_start_after(entry->first);
      break;
    }
  }
  return response;
}

}  // namespace remora::placement
