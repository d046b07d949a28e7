#pragma once

#include "replication/owner/member_links.h"

namespace remora {

// An incoming member adds a fourth log, which can overload the owner's network link at any copy
// rate. This class then *sheds* one member, which the stream treats like a spare. That member is as
// incomplete as a slow one, so no rule of commits or removals depends on it.
// See journal/log-shedding.md.
class LogShedder {
 public:
  static constexpr Duration kMinCongestionDuration = 50ms;
  // After the promotion of the incoming member, the shed one is removed within this time, or else
  // catches up.
  static constexpr Duration kRemovalTimeout = 5s;

  // A shed member is no complete copy, so shedding ends after the time that the volume's copy
  // should take, and does not begin again in the epoch.
  static Duration get_max_duration(uint64_t volume_bytes);

  LogShedder(EventLoop& loop, const proto::VolumeRecord& record, MemberLinks& links)
      : loop_(loop), record_(record), links_(links) {}

  // The member on the source of a handover is expected to retire.
  void set_source_host(std::string host) { source_host_ = std::move(host); }
  // Call after each commit, report and failure. Returns whether a link's `is_shed` has changed.
  bool update_links();
  // Ends shedding for the rest of the epoch. The member receives the next record.
  void disable_shedding();

 private:
  // Returns null unless the other copies can commit without the result.
  MemberLink* choose_link(const MemberLink& incoming) const;
  bool can_shed(const MemberLink& shed) const;

  EventLoop& loop_;
  const proto::VolumeRecord& record_;
  MemberLinks& links_;
  std::string source_host_;
  std::optional<Instant> congestion_start_time_;
  Instant last_incoming_time_;
  std::optional<Instant> deadline_;  // Set when the first member is shed.
  bool is_disabled_ = false;
};

}  // namespace remora
