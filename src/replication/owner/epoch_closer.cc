#include "replication/owner/epoch_closer.h"

#include "base/check.h"
#include "base/status_macros.h"
#include "metadata/writer_ids.h"
#include "replication/protocol/command_deadline.h"
#include "replication/record/record_changes.h"

namespace remora {
namespace {

// The successor fences this owner's records that are still on their way to a member, which leaves
// that member a gap. So the handover waits this long for members that are slightly behind.
constexpr Duration kHandoverDrainTimeout = 500us;
constexpr Duration kHandoverPollInterval = 50us;
// A detach waits this long for the members to converge, which spares a later internal attachment.
constexpr Duration kDetachConvergenceTimeout = 300ms;
constexpr Duration kDetachPollInterval = 5ms;
// A detach waits this long for three members, because a new spare may be about to count.
constexpr Duration kDetachQuorumTimeout = 1s;

absl::Status make_released_error() {
  return absl::AbortedError("the owner has begun to release the volume");
}

absl::Status check_identity(const proto::Attachment& attachment) {
  if (attachment.id() != 0 && !attachment.host().empty()) return absl::OkStatus();
  return absl::InvalidArgumentError("the successor needs an attachment id and a host");
}

}  // namespace

absl::Status EpochCloser::check_abort(const proto::Successor& successor,
                                      const proto::VolumeRecord& record) const {
  if (!successor.is_abort()) return absl::OkStatus();
  if (record.predecessor().attachment().id() != successor.attachment().id()) {
    return absl::FailedPreconditionError(
        fmt::format("volume {} has no migration to abort", record.name()));
  }
  if (stream_.get_last_sequence() > Sequence(record.predecessor().release_sequence())) {
    return absl::FailedPreconditionError(
        fmt::format("the destination {} has already written to volume {}",
                    record.attachment().host(), record.name()));
  }
  // That guest may have written to its other disks, which makes the resumed one stale.
  if (successor.is_automatic() && listener_.has_started_guest()) {
    return absl::FailedPreconditionError(
        fmt::format("the guest of volume {} has started on the destination {}", record.name(),
                    record.attachment().host()));
  }
  return absl::OkStatus();
}

absl::Status EpochCloser::check_recorded_abort(const proto::VolumeRecord& record) const {
  REMORA_RETURN_IF_ERROR(check_abort(record.successor(), record));
  if (!record.successor().is_abort() || loop_.get_time() < abort_deadline_) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "the abort expired before host {} released volume {}", host_.host_name, record.name()));
}

void EpochCloser::withdraw_refused_abort(StatusCallback done) {
  writer_.submit_change(
      [this](proto::VolumeRecord& record) {
        if (!release_ && !check_recorded_abort(record).ok()) {
          successor_.reset();
          record.clear_successor();
        }
        return absl::OkStatus();
      },
      std::move(done));
}

// A release cannot be withdrawn. Without a quorum it would stop the reads, and take effect whenever
// a member returned.
absl::Status EpochCloser::check_release_can_commit() const {
  if (links_.can_commit([](const MemberLink& link) { return link.is_streaming(); }))
    return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("host {} cannot release volume {}, because it reaches members on fewer than {} "
                  "hosts, or in only one domain or zone",
                  host_.host_name, writer_.get_volume().record.name(), kCopyCount));
}

// A domain can start on an existing attachment, which changes neither the epoch nor the successor.
absl::Status EpochCloser::check_vm_is_observed(const proto::Ownership& observed) const {
  const proto::VolumeRecord& record = writer_.get_volume().record;
  if (!observed.lacks_vm() || (pending_vm_count_ == 0 && !record.attachment().has_vm()))
    return absl::OkStatus();
  return absl::AbortedError(
      fmt::format("a libvirt domain began to use volume {} during the command", record.name()));
}

void EpochCloser::record_vm(const proto::VirtualMachine& vm, const CommandContext& command,
                            StatusCallback done) {
  if (release_) return done(make_released_error());
  ++pending_vm_count_;
  writer_.submit_command_change(
      command,
      [vm](proto::VolumeRecord& record) {
        record.set_last_writer_id(metadata::get_last_writer_id(record));
        // A takeover may have recorded the saved instance's last write already.
        if (record.last_writer_id() ==
            metadata::get_writer_id(record.attachment().id(),
                                    record.attachment().vm().memory_snapshot_id())) {
          record.set_last_writer_id(
              metadata::get_writer_id(record.attachment().id(), vm.memory_snapshot_id()));
        }
        if (vm.memory_snapshot_id() == metadata::kUnprovenSaveId)
          record.set_upgraded_attachment_id(record.attachment().id());
        *record.mutable_attachment()->mutable_vm() = vm;
        if (record.successor().source().id() == record.attachment().id())
          *record.mutable_successor()->mutable_source() = record.attachment();
        return absl::OkStatus();
      },
      [this, done = std::move(done)](const absl::Status& status) mutable {
        --pending_vm_count_;
        done(status);
      });
}

absl::Status EpochCloser::check_preparation(const proto::PrepareHandoverRequest& request,
                                            const proto::VolumeRecord& record) const {
  const proto::Attachment& attachment = request.successor().attachment();
  REMORA_RETURN_IF_ERROR(check_identity(attachment));
  if (release_) return absl::UnavailableError(make_released_error().message());
  if (request.is_renewal() && record.successor().attachment().id() != attachment.id()) {
    return absl::FailedPreconditionError("the migration is no longer prepared");
  }
  if (request.is_renewal()) return check_recorded_abort(record);
  if (request.is_without_command() && request.successor().is_abort())
    return check_abort_without_command(request.successor(), record);
  return check_abort(request.successor(), record);
}

// kUnavailable makes the source's requests wait, and kFailedPrecondition makes them fail.
absl::Status EpochCloser::check_abort_without_command(const proto::Successor& successor,
                                                      const proto::VolumeRecord& record) const {
  proto::Successor command_abort = successor;
  command_abort.clear_is_automatic();
  REMORA_RETURN_IF_ERROR(check_abort(command_abort, record));
  const proto::SwitchoverCause cause = record.predecessor().cause();
  // The hook completes a libvirt migration by a command, and aborts it by another if it fails.
  if (cause == proto::SWITCHOVER_CAUSE_COMMAND && !record.attachment().vm().is_incoming()) {
    return absl::FailedPreconditionError(fmt::format(
        "a command moved volume {} to host {}; only `volume abort-migration` returns it",
        record.name(), host_.host_name));
  }
  // Only the hook knows whether the domain has written to its other volumes, or ever can.
  if (record.attachment().has_vm()) {
    return absl::UnavailableError(fmt::format(
        "volume {} waits for the libvirt hook of host {}, or for `volume abort-migration`",
        record.name(), host_.host_name));
  }
  REMORA_RETURN_IF_ERROR(check_abort(successor, record));
  if (cause != proto::SWITCHOVER_CAUSE_UNKNOWN) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("volume {} waits for `volume abort-migration`, because a command may have moved "
                  "it to host {}",
                  record.name(), host_.host_name));
}

void EpochCloser::submit_successor_change(const CommandContext& command,
                                          RecordWriter::Change change, StatusCallback done) {
  writer_.submit_command_change(
      command, std::move(change),
      [this, done = std::move(done)](const absl::Status& status) mutable {
        if (absl::IsAborted(status) && !successor_ && !release_ && !writer_.is_superseded())
          adopt_preparation();
        done(status);
      });
}

void EpochCloser::prepare_handover(const proto::PrepareHandoverRequest& request,
                                   StatusCallback done) {
  const Instant deadline = get_deadline(host_, request);
  submit_successor_change(
      get_command_context(host_, request),
      [this, request](proto::VolumeRecord& record) {
        absl::Status status = check_preparation(request, record);
        if (status.ok()) {
          status = record_preparation(record, request.successor(),
                                      request.has_member() ? &request.member() : nullptr);
        }
        if (status.ok()) successor_.reset();
        return status;
      },
      [this, deadline, is_renewal = request.is_renewal(),
       id = AttachmentId(request.successor().attachment().id()),
       done = std::move(done)](const absl::Status& status) mutable {
        if (status.ok() && !is_renewal) abort_deadline_ = deadline;
        // The command may have failed while it waited for the reply of etcd.
        if (status.ok() && loop_.get_time() >= deadline) {
          return cancel_handover(id, {}, [done = std::move(done)](const absl::Status&) mutable {
            done(make_expired_error());
          });
        }
        if (!status.ok()) {
          return withdraw_refused_abort(
              [status, done = std::move(done)](const absl::Status&) mutable { done(status); });
        }
        adopt_preparation();
        last_request_revision_ = preparation_revision_;
        if (deadline != Instant::max() && writer_.get_volume().record.successor().is_abort()) {
          abort_timer_.start(deadline - loop_.get_time(),
                             [this] { withdraw_refused_abort([](const absl::Status&) {}); });
        }
        done(status);
      });
}

void EpochCloser::adopt_preparation() {
  const metadata::VersionedVolume& volume = writer_.get_volume();
  if (!volume.record.has_successor()) return;
  successor_ = volume.record.successor();
  preparation_revision_ = volume.revision;
}

void EpochCloser::cancel_handover(AttachmentId successor_id, const CommandContext& command,
                                  StatusCallback done) {
  submit_successor_change(
      command,
      [this, successor_id](proto::VolumeRecord& record) {
        if (release_) return make_released_error();
        if (record.has_successor() && record.successor().attachment().id() != successor_id.value())
          return absl::AbortedError("another migration has been prepared");
        successor_.reset();
        record.clear_successor();
        return absl::OkStatus();
      },
      std::move(done));
}

void EpochCloser::fence_source(const CommandContext& command, StatusCallback done) {
  submit_successor_change(
      command,
      [this](proto::VolumeRecord& record) {
        if (release_) return make_released_error();
        if (stream_.get_commit_point() > Sequence(record.predecessor().release_sequence()))
          return absl::OkStatus();
        record.clear_predecessor();
        if (record.successor().is_abort()) {
          successor_.reset();
          record.clear_successor();
        }
        return absl::OkStatus();
      },
      std::move(done));
}

absl::Status EpochCloser::check_release_is_awaited(const proto::ReleaseRequest& request) const {
  // After a renewal, the destination would never learn of this release.
  const bool is_superseded = request.preparation_revision() != 0 &&
                             request.preparation_revision() < last_request_revision_;
  const proto::HostTime now = get_host_time(host_);
  const bool has_timed_out = request.has_expiry_time() &&
                             request.expiry_time().boot_count() == now.boot_count() &&
                             request.expiry_time().clock_ns() <= now.clock_ns();
  if (is_superseded || has_timed_out || loop_.get_time() >= get_deadline(host_, request))
    return make_expired_error();
  return absl::OkStatus();
}

void EpochCloser::release_to_successor(const proto::ReleaseRequest& request,
                                       ResultCallback<proto::ReleaseResponse> done) {
  if (release_) return done(absl::UnavailableError(make_released_error().message()));
  if (request.has_direct()) return release_directly(request, std::move(done));
  // A destination that restarted may already have opened the reserved epoch in its earlier boot.
  if (!successor_ || successor_->attachment().id() != request.successor_id() ||
      successor_->boot_count() != request.boot_count()) {
    return done(absl::FailedPreconditionError("the migration is no longer prepared"));
  }
  if (absl::Status status = check_release_is_awaited(request); !status.ok()) return done(status);
  if (!request.has_deadline() && !successor_->is_abort() && listener_.has_resumed_guest()) {
    const absl::Status refusal =
        absl::FailedPreconditionError("the guest has resumed on the source");
    // A destination whose write still waits takes over instead. One whose guest runs too must end.
    if (!request.has_started_guest()) return done(refusal);
    return cancel_handover(
        AttachmentId(request.successor_id()), {},
        [refusal, done = std::move(done)](const absl::Status&) mutable { done(refusal); });
  }
  if (absl::Status status = check_recorded_abort(writer_.get_volume().record); !status.ok()) {
    return withdraw_refused_abort(
        [status, done = std::move(done)](const absl::Status&) mutable { done(status); });
  }
  // If etcd is lost, a takeover that finds the release must also find the successor that it names.
  if (!links_.has_quorum([this](const MemberLink& link) {
        return link.session.stored_revision >= preparation_revision_;
      })) {
    waiting_release_ = {request, std::move(done)};
    return;
  }
  on_handover_ = std::move(done);
  successor_->set_cause(request.has_expiry_time() ? proto::SWITCHOVER_CAUSE_GUEST
                                                  : proto::SWITCHOVER_CAUSE_COMMAND);
  append_release(*successor_);
}

void EpochCloser::release_directly(const proto::ReleaseRequest& request,
                                   ResultCallback<proto::ReleaseResponse> done) {
  const proto::VolumeRecord& record = writer_.get_volume().record;
  // A takeover follows only one handover that the record does not show.
  if (Epoch(record.epoch()) != stream_.get_epoch()) {
    return writer_.await_changes(
        [this, request, done = std::move(done)](const absl::Status& status) mutable {
          status.ok() ? release_to_successor(request, std::move(done)) : done(status);
        });
  }
  const proto::Attachment& attachment = request.direct().attachment();
  absl::Status status = check_command_is_current(host_, request.direct(), record);
  status.Update(check_vm_is_observed(request.direct().observed_ownership()));
  status.Update(check_identity(attachment));
  status.Update(check_release_can_commit());
  if (!status.ok()) return done(status);
  on_handover_ = std::move(done);
  is_release_direct_ = true;
  append_release(make_direct_successor(record, attachment, request.boot_count()));
}

void EpochCloser::retry_waiting_release() {
  if (auto waiting = std::exchange(waiting_release_, {})) {
    release_to_successor(waiting->request, std::move(waiting->done));
  }
  advance_waiting_detach();
}

void EpochCloser::detach(const proto::Ownership& observed, Instant deadline, StatusCallback done) {
  // A takeover needs the record to show this epoch.
  writer_.await_changes(
      [this, observed, deadline, done = std::move(done)](const absl::Status& status) mutable {
        if (!status.ok()) return done(status);
        waiting_detach_ = {observed, heartbeats_.start_round(), deadline,
                           loop_.get_time() + kDetachQuorumTimeout, std::move(done)};
        detach_timer_.start(kDetachQuorumTimeout, [this] {
          if (!check_release_can_commit().ok()) advance_waiting_detach();
        });
        advance_waiting_detach();
      });
}

// An idle owner notices a dead member only at its next heartbeat.
void EpochCloser::advance_waiting_detach() {
  if (!waiting_detach_) return;
  absl::Status status = release_ ? make_released_error() : absl::OkStatus();
  status.Update(check_vm_is_observed(waiting_detach_->observed));
  if (loop_.get_time() >= waiting_detach_->quorum_deadline)
    status.Update(check_release_can_commit());
  if (loop_.get_time() >= waiting_detach_->deadline) status.Update(make_expired_error());
  if (!status.ok()) return std::exchange(waiting_detach_, {})->done(status);
  if (!links_.can_commit([this](const MemberLink& link) {
        return link.is_streaming() && link.session.report_round >= waiting_detach_->round;
      })) {
    return;
  }
  on_detach_ = std::move(std::exchange(waiting_detach_, {})->done);
  append_release({});
}

void EpochCloser::append_release(const proto::Successor& successor) {
  REMORA_CHECK(!release_);
  released_successor_ = successor;
  const AttachmentId successor_id(successor.attachment().id());
  listener_.handle_release_start();
  const Sequence sequence =
      stream_.append_new({.kind = RecordKind::kRelease, .successor_id = successor_id}, {});
  release_ = Release{stream_.get_epoch(), sequence, successor_id};
}

void EpochCloser::advance() {
  if (!release_ || is_release_committed_ || stream_.get_commit_point() < release_->sequence) return;
  REMORA_CHECK_EQ(release_->sequence, stream_.get_last_sequence());
  is_release_committed_ = true;
  if (on_handover_) {
    finish_handover(loop_.get_time() + kHandoverDrainTimeout);
  } else {
    heartbeats_.start_round();
    timer_.start(kDetachPollInterval,
                 [this, deadline = loop_.get_time() + kDetachConvergenceTimeout] {
                   finish_detach(deadline);
                 });
  }
}

void EpochCloser::finish_handover(Instant deadline) {
  // The writer then holds a takeover's record, which the successor must not use as its base.
  if (writer_.is_superseded()) return;
  const MemberMask lagging = links_.select([&](const MemberLink& link) {
    return link.is_streaming() && !link.is_spare() &&
           link.session.acknowledged_sequence < release_->sequence;
  });
  if (lagging != 0 && loop_.get_time() < deadline) {
    return timer_.start(kHandoverPollInterval, [this, deadline] { finish_handover(deadline); });
  }
  proto::ReleaseResponse response;
  *response.mutable_record() = writer_.get_volume().record;
  if (is_release_direct_) *response.mutable_direct_successor() = released_successor_;
  response.set_cause(released_successor_.cause());
  response.set_record_revision(writer_.get_volume().revision);
  response.set_snapshot_stamp(stream_.get_snapshot_stamp().value());
  response.set_release_sequence(release_->sequence.value());
  response.set_may_lower_quorum(listener_.may_lower_quorum());
  for (const auto& link : links_) {
    const ReplicaId id = link->address.replica_id;
    const bool is_recorded_as_excluded =
        metadata::find_member(response.record(), id)->is_excluded();
    if (link->is_suspended || link->member.is_excluded() != is_recorded_as_excluded)
      response.add_uncounted_replica_ids(id.value());
  }
  on_handover_(std::move(response));
  listener_.handle_release_end(released_successor_);
}

void EpochCloser::finish_detach(Instant deadline) {
  const bool are_copies_complete = heartbeats_.is_converged() &&
                                   heartbeats_.get_complete_through() >= release_->sequence &&
                                   links_.select([](const MemberLink& link) {
                                     return link.is_full() && !link.is_streaming();
                                   }) == 0;
  const bool needs_repair = !are_copies_complete || links_.select([](const MemberLink& link) {
    return !link.is_streaming();
  }) != 0;
  if (needs_repair && loop_.get_time() < deadline) {
    heartbeats_.start_round();
    return timer_.start(kDetachPollInterval, [this, deadline] { finish_detach(deadline); });
  }
  writer_.submit_change(
      [this, needs_repair, are_copies_complete](proto::VolumeRecord& record) {
        record_detach(record, release_->sequence, needs_repair);
        if (needs_repair && are_copies_complete) record.set_complete_copies_epoch(record.epoch());
        return absl::OkStatus();
      },
      [this](const absl::Status& status) {
        on_detach_(status);
        listener_.handle_release_end({});
      });
}

}  // namespace remora
