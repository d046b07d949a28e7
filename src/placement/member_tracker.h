#pragma once

#include <map>
#include <optional>
#include <string>

#include "io/event_loop.h"
#include "placement/volume_layout.h"

namespace remora::placement {

// Derives one volume's MemberHistory from successive reports of its owner. Performs no I/O.
class MemberTracker {
 public:
  // How long a new member counts as writable before the owner has reported that it is.
  static constexpr Duration kConnectTimeout = 2s;

  struct Result {
    MemberHistory history;
    std::optional<Instant> next_change;  // When `history` changes even if the report does not.
  };

  explicit MemberTracker(Duration replacement_delay) : replacement_delay_(replacement_delay) {}

  // `report` is null while the volume has no reachable owner, which restarts the members' delays.
  Result update(const proto::VolumeRecord& record, const proto::OwnedVolumeReport* report,
                const HostTable& hosts, Instant now);
  // Excludes `host`, whose space did not suffice for the volume, as a target. Removing the member
  // makes the host eligible again, so the same copy would otherwise repeat forever. Each
  // exclusion lasts twice as long as the previous one.
  void exclude_host(const std::string& host, Instant now);

 private:
  struct Observation {
    bool has_accepted_writes = false;
    std::optional<Instant> rejecting_since;
  };

  Duration replacement_delay_;
  std::map<ReplicaId, Observation> observations_;
  std::map<std::string, Instant> exclusion_deadlines_;
  int exclusion_count_ = 0;
};

}  // namespace remora::placement
