#include "placement/control/member_tracker.h"

#include <algorithm>

#include "io/backoff.h"

namespace remora::placement {
namespace {

constexpr int kMaxExclusionDoublings = 10;
constexpr Duration kMinFailingHostExclusion = 60s;
// Exceeds what the retries of a damaged block write within kProgressTimeout.
constexpr uint64_t kMinProgressBytes = 8 * kMiB;
constexpr Duration kStallRecheckInterval = 700ms;  // Exceeds the interval of a host's polls.

// True if `member` lacks data that it can receive, and that another member can send. A pause
// stops all fills but those of a volume with fewer than three complete copies.
bool expects_fill(const proto::VolumeRecord& record, const proto::OwnedVolumeReport& report,
                  const proto::Member& member, const HostView& host, bool is_paused) {
  const auto is_complete = [&](const proto::Member& other) {
    const auto* state = find_member_state(&report, other);
    return state != nullptr && state->is_complete();
  };
  if (is_paused && std::ranges::count_if(record.members(), is_complete) >= kCopyCount) return false;
  return member.role() != proto::ROLE_SPARE && !is_complete(member) && host.can_serve(member) &&
         !host.has_grant() && std::ranges::any_of(record.members(), is_complete);
}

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
  update_exclusions(hosts, has_passed, result.history);
  result.history.unverified_members = update_verifications(record, report, now, has_passed);

  const bool is_stalled = report != nullptr && report->is_stalled();
  stall_time_ = is_stalled ? std::optional(stall_time_.value_or(now)) : std::nullopt;
  result.history.stall_time = stall_time_.value_or(now);
  // The hosts' next reports cause no update.
  if (is_stalled && now < *stall_time_ + kOfflineTimeout) has_passed(now + kStallRecheckInterval);

  std::map<ReplicaId, Observation> previous = std::exchange(observations_, {});
  if (report == nullptr) return result;
  const bool has_complete_member =
      std::ranges::any_of(report->members(), &proto::OwnedVolumeReport::MemberState::is_complete);
  for (const proto::Member& member : record.members()) {
    const ReplicaId id(member.replica_id());
    Observation& observation = observations_[id] = previous[id];
    const auto* state = find_member_state(report, member);
    const HostView& host = hosts.get_host(member.host());
    if (expects_fill(record, *report, member, host, hosts.get_copy_limits().is_paused())) {
      observation.incomplete_since = observation.incomplete_since.value_or(now);
      // A fill may queue behind the host's more urgent ones, so their progress counts too.
      const Instant since = std::max(*observation.incomplete_since, host.fill_time);
      if (has_passed(since + kProgressTimeout)) result.history.stuck_members.insert(id);
      if (has_passed(since + std::max(replacement_delay_, 2 * kProgressTimeout))) {
        result.history.unwritable_members.insert(id);
      }
    } else {
      observation.incomplete_since.reset();
    }
    if (member.role() == proto::ROLE_INCOMING && !has_complete_member) {
      const uint64_t filled_bytes = host.get_replica(id).filled_bytes;
      if (!observation.progress_time ||
          filled_bytes - observation.filled_bytes >= kMinProgressBytes) {
        observation.progress_time = now;
        observation.filled_bytes = filled_bytes;
      }
      if (has_passed(*observation.progress_time + kProgressTimeout))
        result.history.sourceless_members.insert(id);
    } else {
      observation.progress_time.reset();
    }
    if (state != nullptr && state->is_accepting_writes() && !host.is_copy_blocked(member)) {
      observation.has_accepted_writes = true;
      observation.rejecting_since.reset();
      continue;
    }
    const Instant since = observation.rejecting_since.value_or(now);
    observation.rejecting_since = since;
    if (member.role() == proto::ROLE_SPARE && !host.can_serve(member) && !host.has_grant() &&
        has_passed(since + kOfflineTimeout)) {
      result.history.offline_spares.insert(id);
    }
    if (!observation.has_accepted_writes && !has_passed(since + kConnectTimeout)) {
      result.history.connecting_members.insert(id);
    } else if (host.has_grant()) {
      // The member's delay starts when the maintenance ends.
      observation = {.has_accepted_writes = true};
    } else if (has_passed(since + replacement_delay_)) {
      result.history.unwritable_members.insert(id);
    }
  }
  // A fill's progress causes no update.
  if (!result.history.stuck_members.empty() || !result.history.sourceless_members.empty())
    has_passed(now + kConnectTimeout);
  return result;
}

void MemberTracker::update_exclusions(const HostTable& hosts, DeadlineCheck has_passed,
                                      MemberHistory& history) {
  std::erase_if(exclusion_deadlines_, [&](const auto& entry) { return has_passed(entry.second); });
  for (const auto& [host, deadline] : exclusion_deadlines_) history.overflowed_hosts.insert(host);
  std::erase_if(failing_hosts_, [&](const auto& entry) {
    return hosts.get_host(entry.first).boot_count != entry.second.boot_count ||
           has_passed(entry.second.deadline);
  });
  for (const auto& [host, exclusion] : failing_hosts_) {
    history.failing_hosts.insert(host);
    if (has_passed(exclusion.spare_deadline)) history.retryable_hosts.insert(host);
  }
}

// A new owner knows nothing about its members until their first heartbeats. Meanwhile they keep
// their state, so that a migration does not count as a loss of all copies.
std::set<ReplicaId> MemberTracker::update_verifications(const proto::VolumeRecord& record,
                                                        const proto::OwnedVolumeReport* report,
                                                        Instant now, DeadlineCheck has_passed) {
  std::set<ReplicaId> unverified_members;
  std::map<ReplicaId, Verification> previous = std::exchange(verifications_, {});
  for (const proto::Member& member : record.members()) {
    if (member.role() == proto::ROLE_SPARE) continue;
    const ReplicaId id(member.replica_id());
    const auto* state = find_member_state(report, member);
    if (!record.has_attachment() || (state != nullptr && state->is_complete())) {
      verifications_[id] = {.epoch = report != nullptr ? report->epoch() : record.epoch()};
      continue;
    }
    if (previous.contains(id) && (report == nullptr || report->epoch() != previous[id].epoch)) {
      const Instant since = previous[id].owner_change_time.value_or(now);
      if (!has_passed(since + kConnectTimeout)) {
        verifications_[id] = {previous[id].epoch, since};
        continue;
      }
    }
    unverified_members.insert(id);
  }
  return unverified_members;
}

void MemberTracker::exclude_host(const std::string& host, Instant now) {
  // A removal that is repeated because it failed is not another overflow.
  if (exclusion_deadlines_.contains(host)) return;
  exclusion_deadlines_[host] = start_exclusion(now);
}

void MemberTracker::exclude_failing_host(const HostView& host, Instant now) {
  const auto [entry, is_new] = failing_hosts_.try_emplace(host.name);
  FailingHost& exclusion = entry->second;
  exclusion.spare_deadline = now + kMinFailingHostExclusion;
  exclusion.deadline =
      std::max(is_new ? start_exclusion(now) : exclusion.deadline, exclusion.spare_deadline);
  exclusion.boot_count = host.boot_count;
}

Instant MemberTracker::start_exclusion(Instant now) {
  return now + advance_backoff(exclusion_count_, replacement_delay_, kMaxExclusionDoublings);
}

}  // namespace remora::placement
