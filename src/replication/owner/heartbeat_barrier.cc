#include "replication/owner/heartbeat_barrier.h"

namespace remora {

void HeartbeatBarrier::add_waiter(Waiter waiter) {
  waiters_.push_back(std::move(waiter));
  notify_waiters();
}

bool HeartbeatBarrier::has_pending_member(const Waiter& waiter) const {
  return links_.select([&](const MemberLink& link) {
    const MemberLink::Session& session = link.session;
    if (link.state == MemberLink::State::kFailed || link.member.host() == waiter.ignored_host)
      return false;
    return session.report_round < waiter.round ||
           (session.is_complete && session.report->get_complete_through() < waiter.commit_point);
  }) != 0;
}

void HeartbeatBarrier::notify_waiters() {
  for (Waiter& waiter : std::exchange(waiters_, {})) {
    if (has_pending_member(waiter)) {
      waiters_.push_back(std::move(waiter));
      continue;
    }
    // Without a quorum, a later epoch may have acknowledged writes.
    const bool has_quorum = links_.has_quorum([&](const MemberLink& link) {
      return link.session.report_round >= waiter.round && link.member.host() != waiter.ignored_host;
    });
    waiter.done(has_quorum
                    ? absl::OkStatus()
                    : absl::FailedPreconditionError("fewer than three hosts answered a heartbeat"));
  }
}

}  // namespace remora
