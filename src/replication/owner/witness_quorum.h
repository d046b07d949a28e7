#pragma once

#include <absl/functional/function_ref.h>

#include "replication/owner/member_links.h"

namespace remora {

// Evaluates the rules of replication/record/witnesses.h on an owner's links. Keeps no state.
class WitnessQuorum {
 public:
  using LinkPredicate = absl::FunctionRef<bool(const MemberLink&)>;

  WitnessQuorum(const HostContext& host, const proto::VolumeRecord& record,
                const MemberLinks& links)
      : host_(host), record_(record), links_(links) {}

  // True if `has_voted` holds for witnesses on the record's `witness_quorum` hosts, or for all that
  // can still answer. A lost witness is no vote, because it may have voted for another owner.
  bool has_quorum(LinkPredicate has_voted) const;
  // True if an epoch serves only with a quorum. In a cluster that is too small for that to survive
  // two failures, etcd alone can confirm an owner that only reads.
  bool is_quorum_required() const;
  // True if the members that have replied to a takeover leave no earlier owner a quorum.
  bool is_sealed() const;
  // Returns when the last heartbeats that a quorum has accepted were sent.
  Instant find_lease_start() const;
  // Returns the failed witnesses that may return, if the others are too few for a quorum, or for a
  // seal if `is_sealing`.
  MemberMask find_awaited_witnesses(bool is_sealing) const;

 private:
  bool is_voter(const MemberLink& link) const;
  MemberMask find_expected_members() const;
  bool is_seal(LinkPredicate has_replied) const;

  const HostContext& host_;
  const proto::VolumeRecord& record_;
  const MemberLinks& links_;
};

}  // namespace remora
