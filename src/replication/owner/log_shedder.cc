#include "replication/owner/log_shedder.h"

#include <spdlog/spdlog.h>

#include "replication/owner/link_congestion.h"

namespace remora {

Duration LogShedder::get_max_duration(uint64_t volume_bytes) {
  constexpr uint64_t kExpectedBytesPerSecond = 64 * kMiB;
  return std::min<Duration>(20s + 1s * (volume_bytes / kExpectedBytesPerSecond), 1h);
}

void LogShedder::disable_shedding() {
  is_disabled_ = true;
  for (const auto& link : links_) link->is_shed = false;
}

bool LogShedder::update_links() {
  if (is_disabled_) return false;
  const MemberLink* incoming = nullptr;
  MemberLink* shed = nullptr;
  for (const auto& link : links_) {
    if (link->member.role() == proto::ROLE_INCOMING) incoming = link.get();
    if (link->is_shed) shed = link.get();
  }
  if (shed != nullptr) {
    const Instant now = loop_.get_time();
    if (incoming != nullptr) last_incoming_time_ = now;
    const bool is_needed = incoming != nullptr
                               ? choose_link(*incoming) == shed
                               : can_shed(*shed) && now < last_incoming_time_ + kRemovalTimeout;
    if (is_needed && now < deadline_) return false;
    spdlog::info("volume {}: the member on {} receives all writes again", record_.name(),
                 shed->member.host());
    shed->is_shed = false;
    return true;
  }
  shed = incoming != nullptr && is_owner_link_congested(links_) ? choose_link(*incoming) : nullptr;
  // A full member that is catching up keeps its stream.
  if (shed == nullptr || (shed->is_full() && !shed->session.is_complete) ||
      (deadline_ && loop_.get_time() >= *deadline_)) {
    congestion_start_time_.reset();
    return false;
  }
  if (!congestion_start_time_) congestion_start_time_ = loop_.get_time();
  // Appends that were sent that much later must be slow too, so one stall is no congestion.
  if (links_.select([this](const MemberLink& link) {
        return link.is_streaming_copy() &&
               link.session.last_timed_send_time < *congestion_start_time_ + kMinCongestionDuration;
      }) != 0) {
    return false;
  }
  spdlog::info("volume {}: the network is congested, so the member on {} stops receiving writes",
               record_.name(), shed->member.host());
  congestion_start_time_.reset();
  last_incoming_time_ = loop_.get_time();
  if (!deadline_) deadline_ = last_incoming_time_ + get_max_duration(record_.size_bytes());
  shed->is_shed = true;
  shed->session.is_complete = false;
  return true;
}

MemberLink* LogShedder::choose_link(const MemberLink& incoming) const {
  const auto is_candidate = [&](const MemberLink& link) {
    // Until the switchover, the retiring member is the local one.
    if (incoming.member.host() == record_.successor().attachment().host())
      return &link == &incoming;
    if (!link.is_full()) return false;
    return incoming.is_local ? link.member.host() == source_host_
                             : link.member.replica_id() == incoming.member.replaced_replica_id();
  };
  for (const auto& link : links_) {
    if (!link->is_local && is_candidate(*link) && can_shed(*link)) return link.get();
  }
  return nullptr;
}

bool LogShedder::can_shed(const MemberLink& shed) const {
  const MemberMask others = links_.select([&](const MemberLink& link) {
    return &link != &shed && link.is_streaming_copy() && link.is_accepting_writes();
  });
  const MemberMask complete =
      links_.select([](const MemberLink& link) { return link.session.is_complete; });
  return shed.is_streaming() && links_.can_commit(others) &&
         links_.count_hosts(others & complete) >= (shed.is_full() ? kCopyCount - 1 : kCopyCount);
}

}  // namespace remora
