#include "replication/owner/membership.h"

#include "replication/owner/record_changes.h"

namespace remora {
namespace {

// How long a removal waits for fresh reports and the probe of etcd, and then resends its swap.
constexpr Duration kRemovalTimeout = 2s;

absl::Status make_incomplete_error() {
  return absl::FailedPreconditionError("three other full members are not complete");
}

absl::Status make_etcd_error() {
  return absl::FailedPreconditionError("etcd has not accepted a write from the owner");
}

}  // namespace

void Membership::change_members(const proto::ChangeMembersRequest& request, StatusCallback done) {
  if (!writer_.is_idle() || removal_) {
    return done(absl::FailedPreconditionError("another change of the volume record is running"));
  }
  if (request.record_revision() != writer_.get_volume().revision) {
    return done(
        absl::AbortedError(fmt::format("record_revision={} is not the current one, {}",
                                       request.record_revision(), writer_.get_volume().revision)));
  }
  if (request.removed_replica_id() != 0) {
    return start_removal(ReplicaId(request.removed_replica_id()), request.counts_partial_copies(),
                         std::move(done));
  }
  writer_.submit_change(
      [additions = request.additions()](proto::VolumeRecord& record) {
        absl::Status status;
        for (const proto::Member& member : additions) status.Update(add_member(record, member));
        return status;
      },
      std::move(done));
}

void Membership::start_removal(ReplicaId id, bool counts_partial_copies, StatusCallback done) {
  MemberLink* removed = links_.find_link(id);
  if (removed == nullptr) {
    return done(absl::NotFoundError(fmt::format("replica {:016x} is not a member", id)));
  }
  counts_partial_copies &= !removed->session.is_complete;
  if (!links_.has_quorum([&](const MemberLink& link) {
        return &link != removed && link.is_full() &&
               (link.session.is_complete || counts_partial_copies);
      })) {
    return done(make_incomplete_error());
  }
  // Counting stops first, so that no later commit depends on the member.
  removed->is_suspended = true;
  stream_.handle_link_change();
  removal_ = Removal{id, stream_.get_commit_point(), heartbeats_.start_round(), std::move(done)};
  if (counts_partial_copies) {
    const RedundancyCheck::Bounds bounds{get_chunk_count(writer_.get_volume().record.size_bytes()),
                                         removal_->commit_point, heartbeats_.get_highest_trim(),
                                         removal_->round};
    redundancy_check_.emplace(links_, bounds, [this] { advance_removal(); });
  }
  removal_timer_.start(kRemovalTimeout, [this] {
    finish_removal(removal_->is_etcd_writable ? make_incomplete_error() : make_etcd_error());
  });
  writer_.probe_etcd(
      probe_lifetime_.guard([this](const absl::Status& status) { handle_probe_result(status); }));
}

// A swap with an unknown outcome would keep the member suspended until etcd returns.
void Membership::handle_probe_result(const absl::Status& status) {
  if (!status.ok()) return finish_removal(make_etcd_error());
  removal_->is_etcd_writable = true;
  heartbeats_.start_round();  // Its reports cause the next advance().
}

void Membership::advance_removal() {
  if (removal_->is_swap_submitted || !removal_->is_etcd_writable) return;
  if (!links_.has_quorum([&](const MemberLink& link) {
        return link.is_full() && link.session.report &&
               link.session.report_round >= removal_->round && !link.session.report->is_damaged &&
               link.session.report->get_complete_through() >= removal_->commit_point;
      })) {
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
  const Instant deadline = loop_.get_time() + kRemovalTimeout;
  writer_.submit_expiring_change(
      deadline,
      [this, deadline, id = removal_->id](proto::VolumeRecord& record) {
        // Later the reports prove nothing. Another swap then makes an unanswered one fail.
        if (loop_.get_time() < deadline) {
          remove_member(record, id);
        } else {
          record.set_swap_token(record.swap_token() + 1);
        }
        return absl::OkStatus();
      },
      [this](const absl::Status& status) {
        if (!status.ok() ||
            metadata::find_member(writer_.get_volume().record, removal_->id) == nullptr)
          return finish_removal(status);
        removal_->is_swap_submitted = false;
        finish_removal(
            absl::FailedPreconditionError("the removal expired while it waited for etcd"));
      });
}

void Membership::finish_removal(const absl::Status& status) {
  Removal removal = *std::exchange(removal_, std::nullopt);
  redundancy_check_.reset();
  probe_lifetime_.reset();
  removal_timer_.cancel();
  // A submitted swap fails only in a superseded epoch, and may have been applied before that.
  if (!removal.is_swap_submitted) {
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

bool Membership::can_prune_ends() const {
  return !writer_.get_volume().record.ends().empty() &&
         links_.select([](const MemberLink& link) { return !link.session.has_applied_ends; }) == 0;
}

void Membership::advance() {
  if (removal_) return advance_removal();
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
