#include "placement/control/internal_owner_tracker.h"

#include <limits>

#include "metadata/volume_records.h"

namespace remora::placement {
namespace {

constexpr Duration kMaxBlockedTimeout = 1h;

// A replacement restarts the members' delays, so one member that the owner cannot reach is no
// cause.
bool is_owner_isolated(const VolumeLayout& layout) {
  const int writable_count = layout.count_hosts(&MemberView::is_writable);
  return writable_count < kCopyCount &&
         layout.count_hosts(&MemberView::is_partitioned) > writable_count;
}

// True if the owner's next step is a swap of the record that it starts by itself.
bool is_swap_expected(const VolumeLayout& layout) {
  const proto::VolumeRecord& record = layout.get_record();
  if (has_running_takeover(record)) return !layout.is_takeover_waiting() && !layout.is_stalled();
  return std::ranges::any_of(layout.get_members(), [](const MemberView& member) {
    return member.is_incoming() && member.is_reported_complete;
  });
}

}  // namespace

const HostView* InternalOwnerTracker::choose_next_host(const proto::VolumeRecord& record,
                                                       const HostTable& hosts) {
  AttemptCounts counts = attempt_counts_;
  counts[record.deputy().host()] = std::numeric_limits<uint64_t>::max();
  const HostView* host = choose_internal_owner(record, hosts, counts);
  if (host == nullptr || host->name == record.deputy().host()) return nullptr;
  ++attempt_counts_[host->name];
  return host;
}

std::optional<Instant> InternalOwnerTracker::update_deadline(const VolumeLayout& layout,
                                                             bool has_failing_calls, Instant now) {
  const proto::Attachment& owner = metadata::get_owner(layout.get_record());
  if (!owner.is_internal() ||
      !(has_failing_calls || is_owner_isolated(layout) || is_swap_expected(layout))) {
    return deadline_ = std::nullopt;
  }
  if (std::exchange(owner_id_, owner.id()) != owner.id() || !deadline_)
    deadline_ = now + blocked_timeout_;
  if (now < *deadline_) return deadline_;
  blocked_timeout_ = std::min(2 * blocked_timeout_, kMaxBlockedTimeout);
  return std::exchange(deadline_, std::nullopt);
}

}  // namespace remora::placement
