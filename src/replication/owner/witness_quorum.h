#pragma once

#include <absl/functional/function_ref.h>

#include "replication/owner/member_links.h"

namespace remora {

// Evaluates the rules of replication/record/witnesses.h on an owner's links. Keeps no state.
class WitnessQuorum {
 public:
  using LinkPredicate = absl::FunctionRef<bool(const MemberLink&)>;

  // `record_revision` is that of the record which the heartbeats carry.
  WitnessQuorum(const HostContext& host, const proto::VolumeRecord& record,
                const Revision& record_revision, const MemberLinks& links)
      : host_(host), record_(record), record_revision_(record_revision), links_(links) {}

  // True if `has_voted` holds for witnesses on the record's `witness_quorum` hosts, or for all that
  // can still answer. A lost witness is no vote, because it may have voted for another owner.
  bool has_quorum(LinkPredicate has_voted) const;
  bool is_record_stored() const;
  // True if the swap that dismisses a witness may also lower the quorum.
  bool may_lower_quorum() const { return record_.is_shrinking() && is_record_stored(); }
  // True if the members that have replied to a takeover leave no earlier owner a quorum.
  bool is_sealed() const;
  // Returns when the last heartbeats that a quorum has accepted were sent.
  Instant find_lease_start() const;
  // Returns the failed witnesses that may return, if the others are too few for a quorum, or for a
  // seal if `is_sealing`.
  MemberMask find_awaited_witnesses(bool is_sealing) const;
  // For the swap of a command that gives the volume to a guest.
  void waive_lost_members(proto::VolumeRecord& record) const;

 private:
  bool is_voter(const MemberLink& link) const;
  MemberMask find_expected_members() const;
  bool is_seal(LinkPredicate has_replied) const;

  const HostContext& host_;
  const proto::VolumeRecord& record_;
  const Revision& record_revision_;
  const MemberLinks& links_;
};

}  // namespace remora
