// One volume's members, classified by their hosts' state and the owner's report. Performs no I/O.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "placement/planning/copy_admission.h"
#include "placement/planning/zone_goal.h"
#include "replication/record/ownership_state.h"
#include "replication/record/witnesses.h"

namespace remora::placement {

inline constexpr int kSpareCount = kWitnessHostCount - kCopyCount;
inline constexpr int kMaxMembersPerDomain = 2;

// The domains of a volume's members. The goal has at most two members in one domain, so the loss of
// a domain leaves a copy of each write and a quorum of witnesses.
struct DomainUsage {
  DomainSet used;
  DomainSet full;

  void add_member(const HostView& host) {
    if (!used.insert(host.domain).second) full.insert(host.domain);
  }
};

// The inputs of a layout that depend on time, or on other volumes.
struct MemberHistory {
  std::set<ReplicaId> connecting_members;  // So new that the owner may not have reached them yet.
  std::set<ReplicaId> unwritable_members;  // Accepted no writes or fills for the replacement delay.
  std::set<std::string> overflowed_hosts;  // Recently ran out of space with this volume on them.
  std::set<std::string> failing_hosts;     // Were recently up, yet took no writes or fills for it.
  // Those of `failing_hosts` that may receive a spare again, if no other host can.
  std::set<std::string> retryable_hosts;
  // The owner does not report them as complete, and is not so new that this is expected.
  std::set<ReplicaId> unverified_members;
  std::set<ReplicaId> stuck_members;  // Incomplete, and no fill reaches their host.
  // Incoming, without progress, and no member is complete, as when every copy of a block is
  // damaged.
  std::set<ReplicaId> sourceless_members;
  std::set<std::string> sibling_hosts;  // They hold a copy of another volume of the same VM.
  std::set<ReplicaId> offline_spares;   // Out of service for some seconds, without a grant.
  Instant stall_time =
      Instant::min();                  // When the owner was first seen to report its current stall.
  uint64_t partial_removal_count = 0;  // Refused removals with counts_partial_copies, in a row.
  const CloneSet* clones = nullptr;    // Null if none depends on the volume.
};

struct MemberView {
  const proto::Member* entry = nullptr;
  ReplicaId id;
  const HostView* host = nullptr;
  uint64_t live_bytes = 0;
  bool is_lost = false;       // Its store is gone or failed, so its host can receive a new member.
  bool is_dead = false;       // It must be replaced.
  bool is_reachable = false;  // Its host is up, and its store in service.
  bool is_accepting = false;  // The owner reports that it accepts writes.
  bool is_reported_complete = false;  // By the owner.
  bool is_writable = false;           // It is reachable, and accepts writes or should soon.
  bool is_complete = false;     // It is full and current, and its host has no maintenance grant.
  bool is_local = false;        // It is on the guest's host.
  bool is_destination = false;  // It is on the host of a prepared migration.
  bool is_replaced = false;     // Another member was added to take over from it.
  bool is_kept = false;         // It is part of the goal.

  bool is_spare() const { return entry->role() == proto::ROLE_SPARE; }
  bool is_incoming() const { return entry->role() == proto::ROLE_INCOMING; }
  bool is_full() const { return entry->role() == proto::ROLE_FULL; }
  // The record lets it count toward a commit.
  bool is_counted() const { return !entry->is_excluded() && !entry->is_unannounced(); }
  bool is_live_copy() const { return !is_dead && !is_spare(); }
  bool is_live_full() const { return !is_dead && is_full(); }
  bool is_online_full() const { return is_reachable && is_full(); }
  bool may_return_intact() const { return is_full() && !is_lost && !host->is_retiring; }
  bool is_kept_copy() const { return is_kept && !is_spare(); }
  bool is_kept_spare() const { return is_kept && is_spare(); }
  // It takes the writes that an offline full member misses, and its own loss starts no copy.
  bool is_auxiliary() const { return !is_full() || is_destination; }
  // The placement service reaches it, but the owner does not.
  bool is_partitioned() const { return is_reachable && !is_writable && !lacks_space(); }
  // Its store refuses writes, or is about to. Requires that the host has not lost the store.
  bool lacks_space() const;
  // Returns why a member is not reachable or not accepting, as in "is down".
  std::string describe_outage(const proto::VolumeRecord& record) const;
};

// Valid until the record, the report or a host changes.
class VolumeLayout {
 public:
  // `report` is the latest one from the attachment's host, or null.
  VolumeLayout(const proto::VolumeRecord& record, const HostTable& hosts,
               const proto::OwnedVolumeReport* report, MemberHistory history = {});

  const proto::VolumeRecord& get_record() const { return record_; }
  const MemberHistory& get_history() const { return history_; }
  // From the most to the least valuable.
  const std::vector<MemberView>& get_members() const { return members_; }
  const MemberView& get_member(ReplicaId listed_replica) const {
    return *std::ranges::find(members_, listed_replica, &MemberView::id);
  }
  // Ignores lost members. Returns null if there is no other.
  const MemberView* find_member_on(const HostView& host) const;

  template <class Predicate>
  int count_members(Predicate predicate) const {
    return static_cast<int>(std::ranges::count_if(members_, predicate));
  }

  // Two members in the stores of one host count once.
  template <class Predicate>
  int count_hosts(Predicate predicate) const {
    int count = 0;
    for (auto member = members_.begin(); member != members_.end(); ++member) {
      const auto is_match_on_host = [&](const MemberView& other) {
        return other.host == member->host && std::invoke(predicate, other);
      };
      count += std::ranges::find_if(members_, is_match_on_host) == member ? 1 : 0;
    }
    return count;
  }

  template <class Predicate>
  DomainSet collect_domains(Predicate predicate) const {
    DomainSet domains;
    for (const MemberView& member : members_) {
      if (std::invoke(predicate, member)) domains.insert(member.host->domain);
    }
    return domains;
  }

  template <class Predicate>
  HostList collect_hosts(Predicate predicate) const {
    HostList hosts;
    for (const MemberView& member : members_) {
      if (std::invoke(predicate, member) && std::ranges::count(hosts, member.host) == 0)
        hosts.push_back(member.host);
    }
    return hosts;
  }

  const ZoneGoal& get_zone_goal() const { return zone_goal_; }
  // Returns the zone cost of a copy on `host` in place of the kept copy `replaced`.
  int get_zone_cost(const HostView& host, const MemberView& replaced) const;

  // Returns false if `hosts` are confined to one domain, or to one zone of a spread volume, while
  // `candidates` are not. As in the owner's commit rule, domain groups do not apply.
  bool spans_domains(const HostList& hosts, const HostList& candidates) const;
  // The same, with the hosts of all members as candidates.
  bool spans_domains(const HostList& hosts) const;
  // Returns the hosts that limit a spare's domain and zone: those of the members for which
  // `is_standing` holds, and of the live copies. A surplus copy votes until its removal.
  HostList collect_occupied_hosts(absl::FunctionRef<bool(const MemberView&)> is_standing) const;

  // Fewer than three hosts accept writes, or only hosts that do not span domains.
  bool is_stalled() const;
  // A takeover cannot finish without members that do not answer. Further members would not help.
  bool is_takeover_waiting() const {
    return report_ != nullptr && !report_->awaited_replica_ids().empty();
  }
  // Returns the members' causes if one of the two above holds, or an empty string.
  std::string describe_stall() const;
  // Returns how many more members the volume needs to keep three online while the granted hosts
  // and one requested host are down, if `removed` is not counted.
  int count_maintenance_deficit(bool counts_draining, const MemberView* removed = nullptr) const;
  bool is_needed_for_maintenance(const MemberView& member) const;
  // The size of a new copy: that of the largest replica.
  uint64_t get_copy_bytes() const;
  // Per second, of the busiest replica.
  uint64_t get_request_rate() const;
  // Returns the hosts from which a new copy would be filled.
  std::vector<const HostView*> list_copy_sources() const;
  // Returns the purpose of a copy that replaces a dead member.
  proto::CopyPurpose get_repair_purpose() const;
  // True for a drain's copy to a slow host, if a new copy to another host would finish far sooner.
  bool is_straggler(const MemberView& member) const;
  // Returns the size of the local copy that the guest will need once it leaves its draining host.
  uint64_t get_expected_local_bytes() const;
  // Returns the fills of the incoming members.
  std::vector<Copy> list_copies() const;

 private:
  MemberView make_view(const proto::Member& member) const;
  void expire_offline_copies();
  void mark_replaced_members();
  void select_kept_members();
  proto::CopyPurpose get_copy_purpose(const MemberView& incoming) const;

  const proto::VolumeRecord& record_;
  const HostTable& hosts_;
  const proto::OwnedVolumeReport* report_;
  MemberHistory history_;
  ZoneGoal zone_goal_;
  std::vector<MemberView> members_;
};

using AttemptCounts = std::map<std::string, uint64_t>;  // By host.

// Returns the member's host that best suits an internal attachment, or null if none is healthy.
// Never returns the host of the record's attachment. Of those without a grant, prefers the one with
// the fewest attempts.
const HostView* choose_internal_owner(const proto::VolumeRecord& record, const HostTable& hosts,
                                      AttemptCounts attempt_counts = {});

// Returns null if `report` is null or does not list `member`.
const proto::OwnedVolumeReport::MemberState* find_member_state(
    const proto::OwnedVolumeReport* report, const proto::Member& member);

}  // namespace remora::placement
