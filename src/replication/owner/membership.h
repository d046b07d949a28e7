#pragma once

#include "proto/host_control.pb.h"
#include "replication/owner/heartbeats.h"
#include "replication/owner/record_writer.h"
#include "replication/owner/redundancy_check.h"
#include "replication/owner/witness_quorum.h"

namespace remora {

// An owner's changes to its member list. The placement service chooses what to add and remove; this
// class decides whether that is safe, so a wrong or stale plan cannot cost a copy.
class Membership {
 public:
  Membership(EventLoop& loop, RecordWriter& writer, MemberLinks& links,
             const WitnessQuorum& witnesses, WriteStream& stream, Heartbeats& heartbeats)
      : loop_(loop),
        writer_(writer),
        links_(links),
        witnesses_(witnesses),
        stream_(stream),
        heartbeats_(heartbeats),
        removal_timer_(loop) {}

  void change_members(const proto::ChangeMembersRequest& request, StatusCallback done);
  // Fails a removal that has not suspended its member yet. Only a serving owner may begin one.
  void cancel_probe(const absl::Status& status);
  // Call after every report in an opened epoch. Continues a removal, promotes complete members, and
  // prunes the epoch ends that every member has applied.
  void advance();

 private:
  struct Removal {
    ReplicaId id;
    proto::ChangeMembersRequest request;
    Sequence commit_point{};  // When the member stopped counting.
    uint64_t round = 0;       // Of the first reports that were requested afterwards.
    StatusCallback done;
    bool may_lower_quorum = false;  // A quorum has stored the record with `is_shrinking`.
    bool is_member_suspended = false;
    bool is_swap_submitted = false;
  };

  absl::Status check_request(const proto::ChangeMembersRequest& request) const;
  void probe_before_removal(const proto::ChangeMembersRequest& request, StatusCallback done);
  void start_removal(const proto::ChangeMembersRequest& request, StatusCallback done);
  bool does_removal_lower_quorum() const;
  void submit_shrinking_flag(bool is_shrinking);
  void suspend_removed_member();
  void advance_removal();
  void withdraw_removal();
  void finish_removal(const absl::Status& status);
  MemberMask find_promotable_members() const;
  bool can_prune_ends() const;

  EventLoop& loop_;
  RecordWriter& writer_;
  MemberLinks& links_;
  const WitnessQuorum& witnesses_;
  WriteStream& stream_;
  Heartbeats& heartbeats_;
  StatusCallback probe_waiter_;  // Of the removal that awaits the probe of etcd.
  std::optional<Removal> removal_;
  std::optional<RedundancyCheck> redundancy_check_;  // Of a removal that counts partial copies.
  Timer removal_timer_;
  Lifetime probe_lifetime_;
};

}  // namespace remora
