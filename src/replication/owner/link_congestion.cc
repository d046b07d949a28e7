#include "replication/owner/link_congestion.h"

namespace remora {

bool is_owner_link_congested(const MemberLinks& links) {
  constexpr Duration kCongestionDelay = 8ms;
  Duration local_latency{};
  std::optional<Duration> min_remote_delay;
  for (const auto& link : links) {
    if (!link->is_streaming_copy()) continue;
    const MemberLink::Session& session = link->session;
    if (link->is_local) {
      local_latency = session.last_timed_latency;
    } else {
      min_remote_delay = std::min(min_remote_delay.value_or(Duration::max()),
                                  session.last_timed_latency - session.min_timed_latency);
    }
  }
  return min_remote_delay > local_latency + kCongestionDelay;
}

}  // namespace remora
