#include "replication/owner/membership.h"

#include "replication/record/record_changes.h"
#include "replication/record/witnesses.h"

namespace remora {
namespace {

// How long a removal waits for fresh reports, and then resends its swap.
constexpr Duration kRemovalTimeout = 2s;
// Bounds the record of a volume whose owner keeps changing without a write.
constexpr int kMaxRetainedEndCount = 8;

absl::Status make_incomplete_error() {
  return absl::FailedPreconditionError("three other full members are not complete");
}

bool counts_partial_copies(const proto::ChangeMembersRequest& request, const MemberLink& removed) {
  return request.counts_partial_copies() && !removed.session.is_complete;
}

}  // namespace

absl::Status Membership::check_request(const proto::ChangeMembersRequest& request) const {
  if (!writer_.is_idle() || removal_ || probe_waiter_) {
    return absl::FailedPreconditionError("another change of the volume record is running");
  }
  if (request.record_revision() != writer_.get_volume().revision) {
    return absl::AbortedError(fmt::format("record_revision={} is not the current one, {}",
                                          request.record_revision(),
                                          writer_.get_volume().revision));
  }
  const ReplicaId id(request.removed_replica_id());
  if (id == ReplicaId()) return absl::OkStatus();
  const MemberLink* removed = links_.find_link(id);
  if (removed == nullptr)
    return absl::NotFoundError(fmt::format("replica {:016x} is not a member", id));
  const MemberMask candidates = links_.select(std::mem_fn(&MemberLink::is_becoming_witness));
  if ((candidates & ~removed->bit) != 0)
    return absl::FailedPreconditionError("a new member is not a witness yet");
  const bool has_other_copies = links_.has_quorum([&](const MemberLink& link) {
    return &link != removed && link.is_full() &&
           (link.session.is_complete || counts_partial_copies(request, *removed));
  });
  return has_other_copies ? absl::OkStatus() : make_incomplete_error();
}

void Membership::change_members(const proto::ChangeMembersRequest& request, StatusCallback done) {
  if (const absl::Status status = check_request(request); !status.ok()) return done(status);
  if (request.removed_replica_id() != 0) return probe_before_removal(request, std::move(done));
  writer_.submit_change(
      [additions = request.additions()](proto::VolumeRecord& record) {
        absl::Status status;
        for (const proto::Member& member : additions) status.Update(add_member(record, member));
        return status;
      },
      std::move(done));
}

// A swap with an unknown outcome would keep the member suspended until etcd returns.
void Membership::probe_before_removal(const proto::ChangeMembersRequest& request,
                                      StatusCallback done) {
  probe_waiter_ = std::move(done);
  writer_.probe_etcd(probe_lifetime_.guard([this, request](const absl::Status& probe_status) {
    StatusCallback waiter = std::exchange(probe_waiter_, {});
    if (!probe_status.ok())
      return waiter(absl::FailedPreconditionError("etcd has not accepted a write from the owner"));
    if (const absl::Status status = check_request(request); !status.ok()) return waiter(status);
    start_removal(request, std::move(waiter));
  }));
}

void Membership::cancel_probe(const absl::Status& status) {
  probe_lifetime_.reset();
  if (probe_waiter_) std::exchange(probe_waiter_, {})(status);
}

void Membership::start_removal(const proto::ChangeMembersRequest& request, StatusCallback done) {
  removal_ = Removal{
      .id = ReplicaId(request.removed_replica_id()), .request = request, .done = std::move(done)};
  removal_timer_.start(kRemovalTimeout, [this] { finish_removal(make_incomplete_error()); });
  removal_->round = heartbeats_.start_round();
  if (does_removal_lower_quorum()) submit_shrinking_flag(true);
}

bool Membership::does_removal_lower_quorum() const {
  proto::VolumeRecord next = writer_.get_volume().record;
  remove_member(next, removal_->id);
  return compute_witness_quorum(next) < next.witness_quorum();
}

void Membership::submit_shrinking_flag(bool is_shrinking) {
  writer_.submit_change(
      [is_shrinking](proto::VolumeRecord& record) {
        record.set_is_shrinking(is_shrinking);
        return absl::OkStatus();
      },
      [](const absl::Status&) {});
}

void Membership::suspend_removed_member() {
  MemberLink* removed = links_.find_link(removal_->id);
  // Counting stops first, so that no later commit depends on the member.
  removed->is_suspended = true;
  stream_.handle_link_change();
  removal_->is_member_suspended = true;
  removal_->commit_point = stream_.get_commit_point();
  removal_->round = heartbeats_.start_round();
  if (counts_partial_copies(removal_->request, *removed)) {
    const RedundancyCheck::Bounds bounds{get_chunk_count(writer_.get_volume().record.size_bytes()),
                                         removal_->commit_point, heartbeats_.get_highest_trim(),
                                         removal_->round};
    redundancy_check_.emplace(links_, bounds, [this] { advance_removal(); });
  }
}

void Membership::advance_removal() {
  if (removal_->is_swap_submitted) return;
  if (!removal_->is_member_suspended) {
    // Writes would wait until the timeout if the member were one of only three that answer.
    if (!links_.has_quorum([this](const MemberLink& link) {
          return link.address.replica_id != removal_->id &&
                 link.session.report_round >= removal_->round;
        })) {
      return;
    }
    if (!does_removal_lower_quorum()) return suspend_removed_member();
    removal_->may_lower_quorum = writer_.is_idle() && witnesses_.may_lower_quorum();
    if (removal_->may_lower_quorum) suspend_removed_member();
    return;
  }
  if (!may_remove_member(links_.list_evidence(removal_->round), removal_->commit_point)) {
    if (!redundancy_check_) return;
    redundancy_check_->inspect_members();
    if (!redundancy_check_->has_three_copies()) {
      if (!redundancy_check_->has_all_replies()) return;
      return finish_removal(
          absl::FailedPreconditionError("the member holds the third copy of a committed write"));
    }
  }
  removal_->is_swap_submitted = true;
  removal_timer_.cancel();
  // Later the reports prove nothing.
  writer_.submit_expiring_change(
      loop_.get_time() + kRemovalTimeout,
      [this](proto::VolumeRecord& record) {
        remove_member(record, removal_->id);
        if (removal_->may_lower_quorum) finish_shrinking(record);
        return absl::OkStatus();
      },
      [this](const absl::Status& status) {
        if (!absl::IsAborted(status) || writer_.is_superseded()) return finish_removal(status);
        withdraw_removal();
      });
}

void Membership::withdraw_removal() {
  writer_.submit_change(
      [this](proto::VolumeRecord& record) {
        revoke_announcement(record, removal_->id);
        if (removal_->may_lower_quorum) finish_shrinking(record);
        return absl::OkStatus();
      },
      [this](const absl::Status& status) {
        if (!status.ok()) return finish_removal(status);
        removal_->is_swap_submitted = false;
        finish_removal(
            absl::FailedPreconditionError("the removal expired while it waited for etcd"));
      });
}

void Membership::finish_removal(const absl::Status& status) {
  Removal removal = *std::exchange(removal_, std::nullopt);
  redundancy_check_.reset();
  removal_timer_.cancel();
  // A submitted swap fails only in a superseded epoch, and may have been applied before that.
  if (removal.is_member_suspended && !removal.is_swap_submitted) {
    links_.find_link(removal.id)->is_suspended = false;
    stream_.handle_link_change();
  }
  removal.done(status);
}

MemberMask Membership::find_promotable_members() const {
  return links_.select([](const MemberLink& link) {
    return link.member.role() == proto::ROLE_INCOMING && link.session.is_complete;
  });
}

// Until a guest has written in a later epoch, an attachment may return that needs the end of its
// own: see WritePath.
bool Membership::can_prune_ends() const {
  const proto::VolumeRecord& record = writer_.get_volume().record;
  const bool has_guest_written =
      !record.has_deputy() && stream_.get_commit_point() > Sequence(record.last_end());
  return record.ends_size() > (has_guest_written ? 0 : kMaxRetainedEndCount) &&
         links_.select([](const MemberLink& link) { return !link.session.has_applied_ends; }) == 0;
}

void Membership::advance() {
  if (removal_) return advance_removal();
  if (writer_.is_idle() && writer_.get_volume().record.is_shrinking())
    return submit_shrinking_flag(false);
  if (!writer_.is_idle() || (find_promotable_members() == 0 && !can_prune_ends())) return;
  writer_.submit_change(
      [this](proto::VolumeRecord& record) {
        const MemberMask promotable = find_promotable_members();
        for (proto::Member& member : *record.mutable_members()) {
          if ((links_.find_link(ReplicaId(member.replica_id()))->bit & promotable) != 0) {
            member.set_role(proto::ROLE_FULL);
          }
        }
        if (can_prune_ends()) record.clear_ends();
        return absl::OkStatus();
      },
      [](const absl::Status&) {});
}

}  // namespace remora
