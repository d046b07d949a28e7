#pragma once

#include <set>

#include "base/error.h"
#include "replication/protocol/host_context.h"

namespace remora {

// Of a MemberProbe's failure.
inline constexpr ErrorReason kMembersUnreachable("members_unreachable");

// Shows that this thread reaches enough members to own a volume, before its owner is displaced.
// It uses the connections that an Owner would use, and changes no replica. Each store reports its
// own state, because the exclusions in a prepared destination's record become outdated.
class MemberProbe {
 public:
  static constexpr Duration kTimeout = 2s;

  // Each also needs a full member. Reaching all members meets every goal.
  enum class Goal : uint8_t {
    kCommit,                 // Members on three hosts.
    kCommitWithLocalMember,  // The same, with one that the record will list on this host.
    kSeal,                   // A quorum of witnesses, which can admit further members.
  };

  // `done` runs later, and may destroy the probe. It gets kFailedPrecondition after kTimeout.
  MemberProbe(HostContext& host, proto::VolumeRecord record, Goal goal, StatusCallback done);

  // True if the host has answered, whatever the state of its store.
  bool has_answered(const std::string& host) const { return answered_hosts_.contains(host); }

 private:
  void call_member(int index);
  bool is_usable(const absl::Status& store_status) const;
  bool has_reached(const std::string& host) const { return reached_hosts_.contains(host); }
  std::set<std::string_view> list_silent_hosts() const;
  bool is_goal_met() const;
  absl::Status make_timeout_error() const;
  void finish_probe(const absl::Status& status);

  HostContext& host_;
  const proto::VolumeRecord record_;
  const Goal goal_;
  StatusCallback done_;
  std::set<std::string> answered_hosts_;
  std::set<std::string> reached_hosts_;  // Those with a usable store.
  std::vector<int> failed_indexes_;      // Of the members to call again.
  Timer retry_timer_{host_.loop};
  Timer timeout_timer_{host_.loop};
  Lifetime lifetime_;
};

}  // namespace remora
