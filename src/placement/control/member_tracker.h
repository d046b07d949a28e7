#pragma once

#include <map>
#include <optional>
#include <string>

#include "io/event_loop.h"
#include "placement/planning/volume_layout.h"

namespace remora::placement {

// Derives one volume's MemberHistory from successive reports of its owner. Performs no I/O.
class MemberTracker {
 public:
  // How long a new member counts as writable before the owner has reported that it is.
  static constexpr Duration kConnectTimeout = 2s;
  // An incomplete member is stuck once no fill has reached its host for this long. It is replaced
  // after the replacement delay, but no sooner than twice this.
  static constexpr Duration kProgressTimeout = 15s;
  // An offline spare gets a substitute after this. A restart of its daemon takes less.
  static constexpr Duration kOfflineTimeout = 5s;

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
  // The same for a host that is up and has space, but on which a member took no writes or fills.
  // A restart of the host ends the exclusion.
  void exclude_failing_host(const HostView& host, Instant now);
  // For a volume that needs a host and has no other. Returns true if one was excluded.
  bool forget_failing_hosts() { return !std::exchange(failing_hosts_, {}).empty(); }

 private:
  struct Observation {
    bool has_accepted_writes = false;
    std::optional<Instant> rejecting_since;
    std::optional<Instant> incomplete_since;
    // While no member is complete: the last time at which its own fill advanced, and its counter.
    std::optional<Instant> progress_time;
    uint64_t filled_bytes = 0;
  };

  // The last time at which a member was known to be complete.
  struct Verification {
    uint64_t epoch = 0;
    std::optional<Instant> owner_change_time;
  };

  struct FailingHost {
    Instant deadline;
    Instant spare_deadline;
    uint64_t boot_count = 0;
  };

  using DeadlineCheck = absl::FunctionRef<bool(Instant)>;

  void update_exclusions(const HostTable& hosts, DeadlineCheck has_passed, MemberHistory& history);
  std::set<ReplicaId> update_verifications(const proto::VolumeRecord& record,
                                           const proto::OwnedVolumeReport* report, Instant now,
                                           DeadlineCheck has_passed);
  Instant start_exclusion(Instant now);

  Duration replacement_delay_;
  std::map<ReplicaId, Observation> observations_;
  std::map<std::string, Instant> exclusion_deadlines_;
  std::map<ReplicaId, Verification> verifications_;
  std::map<std::string, FailingHost> failing_hosts_;
  int exclusion_count_ = 0;
  std::optional<Instant> stall_time_;
};

}  // namespace remora::placement
