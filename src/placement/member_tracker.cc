#include "placement/member_tracker.h"

#include <algorithm>

namespace remora::placement {
namespace {

constexpr int kMaxExclusionDoublings = 10;

}  // namespace

MemberTracker::Result MemberTracker::update(const proto::VolumeRecord& record,
                                            const proto::OwnedVolumeReport* report,
                                            const HostTable& hosts, Instant now) {
  Result result;
  const auto has_passed = [&](Instant deadline) {
    if (deadline <= now) return true;
    result.next_change = std::min(deadline, result.next_change.value_or(deadline));
    return false;
  };
  std::erase_if(exclusion_deadlines_, [&](const auto& entry) { return has_passed(entry.second); });
  for (const auto& [host, deadline] : exclusion_deadlines_) {
    result.history.overflowed_hosts.insert(host);
  }

  std::map<ReplicaId, Observation> previous = std::exchange(observations_, {});
  if (report == nullptr) return result;
  for (const proto::Member& member : record.members()) {
    const ReplicaId id(member.replica_id());
    Observation& observation = observations_[id] = previous[id];
    const auto* state = find_member_state(report, member);
    const HostView& host = hosts.get_host(member.host());
    if (state != nullptr && state->is_accepting_writes() && !host.is_copy_blocked(member)) {
      observation = {.has_accepted_writes = true};
      continue;
    }
    const Instant since = observation.rejecting_since.value_or(now);
    observation.rejecting_since = since;
    if (!observation.has_accepted_writes && !has_passed(since + kConnectTimeout)) {
      result.history.connecting_members.insert(id);
    } else if (host.has_grant()) {
      // The member's delay starts when the maintenance ends.
      observation = {.has_accepted_writes = true};
    } else if (has_passed(since + replacement_delay_)) {
      result.history.unwritable_members.insert(id);
    }
  }
  return result;
}

void MemberTracker::exclude_host(const std::string& host, Instant now) {
  // A removal that is repeated because it failed is not another overflow.
  if (exclusion_deadlines_.contains(host)) return;
  exclusion_deadlines_[host] = now + replacement_delay_ * (1 << exclusion_count_);
  exclusion_count_ = std::min(exclusion_count_ + 1, kMaxExclusionDoublings);
}

}  // namespace remora::placement
