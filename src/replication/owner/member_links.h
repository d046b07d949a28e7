#pragma once

#include <algorithm>
#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "metadata/volume_records.h"
#include "replication/protocol/host_context.h"
#include "replication/protocol/latency_meter.h"
#include "replication/protocol/wire.h"
#include "replication/record/copy_destruction.h"
#include "replication/record/witnesses.h"

namespace remora {

// A set of an owner's members, by MemberLink::bit.
using MemberMask = uint16_t;
static_assert(metadata::kMaxMembers <= 16);

// What an owner knows about one member.
struct MemberLink {
  enum class State : uint8_t {
    kNew,        // Has not answered yet.
    kStreaming,  // Is sent every record from `next_sequence` on, in order.
    kFailed,     // A request failed. Is sent no record until it answers a heartbeat.
  };

  // Valid from the member's last failure, or the link's creation, until its next failure.
  struct Session {
    Sequence next_sequence;
    Sequence acknowledged_sequence;  // The highest one; a spare skips some below it.
    uint32_t unanswered_count = 0;
    uint64_t unanswered_bytes = 0;
    bool is_timing_append = false;  // The one sent at `timed_append_time` is unanswered.
    Duration last_timed_latency{};  // Of the last timed append that was answered.
    Duration min_timed_latency = Duration::max();
    Sequence checked_sequence;  // `acknowledged_sequence` at the last check for late members.

    bool has_answered_fill_order = false;
    std::optional<ReplicaReport> report;
    uint64_t report_round = 0;  // The round in which `report` was requested.
    // `report` shows every sequence that the stream had passed when it was requested.
    bool is_complete = false;
    bool has_applied_ends = false;  // Of all epochs before the owner's.
    Revision stored_revision = 0;   // Of the newest record that the member has been given.
    Revision relayed_revision = 0;  // The same through the WitnessRelay, while it is failed.
    bool is_heartbeat_running = false;
    bool is_heartbeat_requested = false;
    // The last sequence that had been issued when the member reconnected.
    Sequence confirm_through;
  };

  bool is_streaming() const { return state == State::kStreaming; }
  bool is_spare() const { return member.role() == proto::ROLE_SPARE; }
  bool is_full() const { return member.role() == proto::ROLE_FULL; }
  bool is_streaming_copy() const { return is_streaming() && !is_spare(); }
  bool is_counted() const { return !is_suspended && !member.is_excluded(); }
  bool awaits_announcement() const { return is_counted() && !is_announced; }
  bool has_counted_report(uint64_t min_round) const {
    return is_counted() && is_announced && session.report && session.report_round >= min_round;
  }
  bool is_becoming_witness() const {
    return state != State::kFailed && is_witness_candidate(member);
  }
  bool is_accepting_writes() const { return state != State::kFailed && !is_nearly_full; }

  proto::Member member;
  ReplicaAddress address;
  std::shared_ptr<rpc::Channel> channel;
  MemberMask bit = 0;
  MemberMask domain_members = 0;  // Those in its failure domain.
  MemberMask zone_members = 0;    // Those in its zone, if the volume spreads over zones.
  std::string domain;             // Empty while the directory lacks the host.
  std::string zone;
  bool is_local = false;
  uint64_t first_round = 0;   // Of the first heartbeat that it was sent.
  bool is_suspended = false;  // A swap that removes or excludes the member may be applied.
  // A quorum of witnesses has stored its addition, or the end of its exclusion.
  bool is_announced = false;
  bool is_nearly_full = false;
  // See StoreUsage. The initial value applies between a handover and the first report.
  uint64_t append_window_bytes = 256 * kKiB;
  bool is_reported_lost = false;  // Its host has answered that it has lost the store.
  bool is_abandoned = false;      // The operator has declared its host lost.
  State state = State::kNew;
  Instant failure_time{};                // When the state last became kFailed.
  Instant lease_start = Instant::min();  // When the last heartbeat that it accepted was sent.
  Instant timed_append_time{};
  LatencyMeter append_latency;
  Session session;
  Lifetime session_lifetime;  // Guards the completions of this session's requests.
};

// One link for each member that the volume record lists, in the record's order.
class MemberLinks {
 public:
  explicit MemberLinks(HostContext& host) : host_(host) {}

  // Adds, changes and removes links. Returns the removed ones, whose bits later calls may reuse.
  MemberMask update(const proto::VolumeRecord& record);
  // Returns true if the directory shows a new domain or zone of a member's host.
  bool update_locations();
  MemberLink* find_link(ReplicaId id) const;
  // Returns the reports, of `min_round` or later, of the members that count toward a quorum.
  std::vector<ReplicaEvidence> list_evidence(uint64_t min_round) const;
  // Returns whether three hosts keep space for more than `uncommitted_bytes`. Nearly full members
  // count only if the others are no quorum.
  bool is_within_append_window(uint64_t uncommitted_bytes) const;

  auto begin() const { return links_.begin(); }
  auto end() const { return links_.end(); }

  template <class Predicate>
  MemberMask select(Predicate predicate) const {
    MemberMask mask = 0;
    for (const auto& link : links_) {
      if (predicate(*link)) mask |= link->bit;
    }
    return mask;
  }

  // A host can have two members, one of them on a store that it has lost, or that had failed.
  int count_hosts(MemberMask mask) const;
  // Returns whether the counted and announced members of `mask` are on at least kCopyCount hosts.
  bool has_quorum(MemberMask mask) const;
  template <std::predicate<const MemberLink&> Predicate>
  bool has_quorum(Predicate predicate) const {
    return has_quorum(select(predicate));
  }

  // Returns false if `members` are confined to one domain, or to one zone of a volume that spreads
  // over zones, while `candidates` are not.
  bool spans_domains(MemberMask members, MemberMask candidates) const;
  // The commit rule: `mask` has a quorum, which spans_domains() with all members as candidates.
  bool can_commit(MemberMask mask) const;
  template <std::predicate<const MemberLink&> Predicate>
  bool can_commit(Predicate predicate) const {
    return can_commit(select(predicate));
  }

  // Returns the highest value that a quorum reaches, or `lowest`.
  template <class Value, class Function>
  Value find_quorum_value(Value lowest, Function get_value) const {
    Value result = lowest;
    for (const auto& candidate : links_) {
      const Value value = get_value(*candidate);
      if (value > result &&
          has_quorum([&](const MemberLink& link) { return get_value(link) >= value; })) {
        result = value;
      }
    }
    return result;
  }

 private:
  MemberMask select_counted_members() const;
  void update_masks();

  HostContext& host_;
  bool spreads_over_zones_ = false;
  MemberMask located_members_ = 0;  // Those with a `domain`.
  std::vector<std::unique_ptr<MemberLink>> links_;
  // For the link at each index, the bits of all links on its host.
  std::vector<MemberMask> host_masks_;
};

}  // namespace remora
