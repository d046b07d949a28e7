#include "replication/attachment/attachment_machine.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "replication/owner/epoch_closer.h"
#include "replication/owner/member_probe.h"
#include "replication/owner/read_lease.h"
#include "replication/protocol/command_deadline.h"
#include "rpc/peer_errors.h"

namespace remora {
namespace {

using namespace attachment_effect;  // NOLINT(google-build-using-namespace)
using namespace attachment_event;   // NOLINT(google-build-using-namespace)

constexpr Duration kPrepareTimeout = 10s;
// A source that refuses at once may be in a planned restart, which is shorter than a lease wait.
constexpr Duration kReleaseRetryPeriod = ReadLease::kDuration;
constexpr Duration kReleaseRetryDelay = 10ms;
// A direct successor that stays unrecorded for this long may have crashed, or missed the reply.
constexpr Duration kSuccessorRecordTimeout = 2s;
// A source whose clock is faster by more than this may refuse a release, which causes a takeover.
constexpr int kClockDriftPerMille = 1;

// Returns the attachment that has taken the volume from `source_id` in a migration, or an empty
// one.
proto::Attachment find_successor(const proto::VolumeRecord& record, uint64_t source_id) {
  if (record.successor().source().id() == source_id) return record.successor().attachment();
  if (record.predecessor().attachment().id() == source_id) return record.attachment();
  return {};
}

}  // namespace

AttachmentMachine::AttachmentMachine(proto::Attachment identity, const proto::VolumeRecord& record,
                                     uint64_t boot_count)
    : identity_(std::move(identity)),
      volume_id_(record.id()),
      boot_count_(boot_count),
      volume_name_(record.name()) {}

AttachmentEffects AttachmentMachine::handle_event(const AttachmentEvent& event,
                                                  const AttachmentObservation& observation) {
  observed_ = observation;
  std::visit([this](const auto& alternative) { apply_event(alternative); }, event);
  return std::exchange(effects_, {});
}

proto::AttachmentRestartState AttachmentMachine::make_restart_state() const {
  proto::AttachmentRestartState state;
  *state.mutable_identity() = identity_;
  if (!is_ended() && last_handover_.attachment().id() == identity_.id())
    *state.mutable_received_handover() = last_handover_;
  state.set_is_active(!is_ended());
  guest_.save_state(state);
  return state;
}

void AttachmentMachine::restore_state(const proto::AttachmentRestartState& state) {
  last_handover_ = state.received_handover();
  guest_.restore_state(state);
}

AttachmentState AttachmentMachine::get_state() const {
  return std::visit([]<class Alternative>(const Alternative&) { return Alternative::kState; },
                    state_);
}

bool AttachmentMachine::has_released_to(AttachmentId successor_id) const {
  return successor_id != AttachmentId() && successor_id == outgoing_.successor_id;
}

bool AttachmentMachine::has_switchover_begun(Instant now) const {
  return is_handover_requested(now) || incoming_.may_claim || incoming_.successor.is_abort() ||
         is_in_state<Switching>() || is_in_state<Owning>();
}

bool AttachmentMachine::is_direct_successor_of(const proto::VolumeRecord& record) const {
  return is_in_state<SwitchingDirectly>() ||
         (last_handover_.attachment().id() == identity_.id() && !is_ended() &&
          lacks_successor(record, last_handover_));
}

bool AttachmentMachine::is_handover_requested(Instant now) const {
  return guest_.is_handover_requested() || now < incoming_.command_deadline;
}

void AttachmentMachine::enter_state(State state) {
  const AttachmentState previous_state = get_state();
  state_ = std::move(state);
  REMORA_CHECK(is_transition_allowed(previous_state, get_state()));
  pending_timeout_.reset();
  if (observed_.owner)
    known_revision_ = std::max(known_revision_, observed_.owner->record_revision);
  observed_.owner.reset();
  guest_.clear_resume_time();
  add_effect(EnterState{get_state()});
}

void AttachmentMachine::start_timer(AttachmentTimeout timeout, Duration delay) {
  pending_timeout_ = timeout;
  add_effect(StartTimer{timeout, delay});
}

void AttachmentMachine::apply_event(AttachmentTimeout timeout) {
  REMORA_CHECK(pending_timeout_ == timeout);
  pending_timeout_.reset();
  switch (timeout) {
    case AttachmentTimeout::kRecordRetry:
      return add_effect(RequestRecord{});
    case AttachmentTimeout::kRenewal:
      return handle_source_failure(
          absl::DeadlineExceededError("the source has not renewed the preparation"));
    case AttachmentTimeout::kReleaseRetry:
      if (incoming_.successor.is_abort() || is_handover_requested())
        return send_release(/*is_retry=*/true);
      return handle_source_failure(std::get<Switching>(state_).last_refusal);
    case AttachmentTimeout::kSourceReleased:
      return handle_source_failure(rpc::make_aborted_error(rpc::kVolumeReleased, ""));
    case AttachmentTimeout::kSuccessorRecord:
      if (outgoing_.unrecorded_host.empty()) return add_effect(RequestRecord{});
      return add_effect(ProbeSuccessor{});
  }
}

void AttachmentMachine::end_attachment(const absl::Status& reason,
                                       const proto::Attachment& successor) {
  CloseQueue close_queue;
  if (successor.vm().is_incoming() && !guest_.is_return_requested())
    close_queue.destination = successor.vm();
  enter_state(Ended{});
  last_failure_ = reason;
  guest_.cancel_handover();
  guest_.cancel_return();
  incoming_.may_claim = incoming_.has_source_failed = false;
  incoming_.command_deadline = Instant::min();
  incoming_.command_token.reset();
  outgoing_.unrecorded_host.clear();
  add_effect(std::move(close_queue));
  add_effect(NotifyPreparationWaiters{reason});
  add_effect(NotifyServingWaiters{reason});
}

// Guest events.

ServiceState AttachmentMachine::get_service_state() const {
  if (is_ended()) return ServiceState::kEnded;
  return observed_.owner && observed_.owner->is_serving ? ServiceState::kServing
                                                        : ServiceState::kWaiting;
}

void AttachmentMachine::apply_event(GuestEvent event) {
  for (const GuestEffect effect : guest_.handle_event(event, get_service_state(), observed_.now)) {
    switch (effect) {
      case GuestEffect::kStartHandover:
        start_handover();
        break;
      case GuestEffect::kStartReturn:
        if (!is_ended()) break;
        enter_state(Resolving{});
        [[fallthrough]];
      case GuestEffect::kCancelReturn:
        add_effect(RequestRecord{});
        break;
      case GuestEffect::kScheduleDisconnectionCheck:
        add_effect(ScheduleDisconnectionCheck{});
        break;
      case GuestEffect::kScheduleRestorationEnd:
        add_effect(ScheduleRestorationEnd{});
        break;
    }
  }
}

void AttachmentMachine::apply_event(GuestWrote) {
  if (is_ended()) return;
  guest_.request_handover();
  start_handover();
}

void AttachmentMachine::apply_event(DomainResumed) {
  guest_.request_return();
  enter_state(Resolving{});
  add_effect(RequestRecord{});
}

void AttachmentMachine::apply_event(ClientDisconnected) {
  if (guest_.has_started() || !guest_.is_handover_requested()) return;
  guest_.cancel_handover();
  if (is_in_state<Switching>() && !is_handover_requested()) return add_effect(DiscardRelease{});
  // A claim for the guest has no deadline, and may be waiting for etcd.
  if (incoming_.has_source_failed && is_claim_pending()) {
    enter_state(Resolving{});
    add_effect(RequestRecord{});
  }
}

void AttachmentMachine::apply_event(RestorationEnded) { guest_.end_restoration(); }

// An owner that is cut off does not know that the destination has taken over.
void AttachmentMachine::check_resumed_guest() {
  if (guest_.get_resume_time() && observed_.owner && !observed_.owner->was_current_at_resume)
    guest_.request_return();
}

// Record events.

AttachmentFacts AttachmentMachine::collect_facts() const {
  return {.state = get_state(),
          .may_claim = incoming_.may_claim,
          .needs_takeover = incoming_.has_source_failed && is_handover_requested(),
          .is_return_requested = guest_.is_return_requested(),
          .released_epoch = outgoing_.released_epoch,
          .last_handover = last_handover_,
          .is_successor_overdue = outgoing_.is_successor_overdue,
          .is_successor_serving = outgoing_.is_successor_serving};
}

void AttachmentMachine::apply_event(const RecordRead& event) {
  const bool awaits_source = is_in_state<Preparing>() || is_in_state<SwitchingDirectly>();
  if (event.volume.revision < known_revision_ || awaits_source) return;
  const proto::VolumeRecord& record = event.volume.record;
  // It may name a fenced attachment, or omit the current one.
  if (record.has_missing_proof()) return;
  if (is_claim_pending() || (observed_.owner && Epoch(record.epoch()) <= observed_.owner->epoch))
    return;
  known_revision_ = event.volume.revision;
  check_resumed_guest();
  const RecordReaction reaction =
      choose_reaction(AttachmentId(identity_.id()), collect_facts(), record);
  is_recorded_ = reaction == RecordReaction::kRecordSuccessor ||
                 std::ranges::count(metadata::list_attachments(record), identity_.id(),
                                    &proto::Attachment::id) != 0;
  if (reaction != RecordReaction::kRecordSuccessor) add_effect(CancelSuccessorRecording{});
  react_to_record(reaction, event.volume);
}

void AttachmentMachine::react_to_record(RecordReaction reaction,
                                        const metadata::VersionedVolume& volume) {
  switch (reaction) {
    case RecordReaction::kNone:
      return;
    case RecordReaction::kRecordSuccessor:
      return add_effect(RecordSuccessor{volume});
    case RecordReaction::kAwaitSuccessor:
      if (pending_timeout_) return;
      return start_timer(AttachmentTimeout::kSuccessorRecord, kSuccessorRecordTimeout);
    case RecordReaction::kClaim:
      return claim_epoch(volume);
    case RecordReaction::kRenewPreparation:
      return renew_preparation(volume.record);
    case RecordReaction::kAwaitForcedTakeover:
      return enter_state(Resolving{});
    case RecordReaction::kAbortMigration:
      return abort_migration(volume.record);
    case RecordReaction::kEnd:
      spdlog::info("volume {}: attachment {:016x} has ended", volume_name_, identity_.id());
      return end_attachment(
          absl::IsFailedPrecondition(last_failure_)
              ? last_failure_
              : absl::FailedPreconditionError(fmt::format(
                    "the attachment of volume {} to host {} was ended by another command",
                    volume_name_, identity_.host())),
          find_successor(volume.record, identity_.id()));
  }
}

void AttachmentMachine::apply_event(VolumeDeleted) {
  is_recorded_ = false;
  end_attachment(absl::NotFoundError(fmt::format("volume {} was deleted", volume_name_)));
}

// Owner events.

// A takeover that only a command needs must not begin after that command has failed.
void AttachmentMachine::claim_epoch(const metadata::VersionedVolume& volume) {
  const bool is_for_command = volume.record.successor().attachment().id() == identity_.id() &&
                              volume.record.attachment().id() != identity_.id() &&
                              !incoming_.may_claim && !guest_.is_handover_requested();
  if (!is_for_command) return apply_event(TakeoverCommand{volume, {ClaimKind::kRecovery}, {}});
  if (!incoming_.command_token) {
    start_timer(AttachmentTimeout::kRecordRetry, kRetryDelay);
    return add_effect(NotifyServingWaiters{make_missing_token_error()});
  }
  apply_event(
      TakeoverCommand{volume,
                      {ClaimKind::kRecovery},
                      {incoming_.command_deadline, std::exchange(incoming_.command_token, {})}});
}

void AttachmentMachine::apply_event(const TakeoverCommand& event) {
  enter_state(Owning{});
  is_recorded_ = true;
  outgoing_.successor_id = {};
  add_effect(StartTakeover{event.volume, event.claim, event.command});
}

void AttachmentMachine::apply_event(ServingStarted) {
  REMORA_CHECK(observed_.owner.has_value());
  has_served_ = true;
  guest_.end_restoration();
  guest_.cancel_return();
  last_failure_ = absl::OkStatus();
  incoming_.may_claim |= Epoch(last_handover_.reserved_epoch()) == observed_.owner->epoch;
  outgoing_.unrecorded_host.clear();
  add_effect(NotifyPreparationWaiters{});
  add_effect(NotifyServingWaiters{});
}

void AttachmentMachine::apply_event(const EpochReleased& event) {
  REMORA_CHECK(observed_.owner.has_value());
  last_handover_ = event.successor;
  outgoing_.released_epoch = observed_.owner->epoch;
  outgoing_.successor_id = AttachmentId(event.successor.attachment().id());
  outgoing_.is_successor_overdue = outgoing_.is_successor_serving = false;
  if (lacks_successor(event.record, event.successor))
    outgoing_.unrecorded_host = event.successor.attachment().host();
  if (guest_.is_return_requested() || !outgoing_.unrecorded_host.empty()) {
    enter_state(Resolving{});
  } else {
    end_attachment(absl::FailedPreconditionError(fmt::format("host {} has released volume {}",
                                                             identity_.host(), volume_name_)),
                   event.successor.is_abort() ? proto::Attachment() : event.successor.attachment());
  }
  add_effect(RequestRecord{});
}

void AttachmentMachine::apply_event(const EpochFailed& event) {
  check_resumed_guest();
  const bool has_claimed = !is_claim_pending();
  enter_state(Resolving{});
  // The command has changed nothing, so its client may repeat it.
  if (!has_claimed && absl::IsAborted(event.status)) add_effect(NotifyServingWaiters{event.status});
  if (has_reason(event.status, kMembersUnreachable) && !incoming_.may_claim)
    fail_handover_command(event.status);
  last_failure_ = event.status;
  start_timer(AttachmentTimeout::kRecordRetry, 1ms);
}

void AttachmentMachine::apply_event(SuccessorProbed event) {
  outgoing_.is_successor_serving = event.is_serving;
  outgoing_.is_successor_overdue = true;
  add_effect(RequestRecord{});
}

// Preparation of a migration to this attachment.

void AttachmentMachine::abort_migration(const proto::VolumeRecord& record) {
  spdlog::info("volume {}: the guest has resumed here; aborting its migration", volume_name_);
  proto::HostMigrationRequest abort;
  abort.set_is_abort(true);
  apply_event(PreparationCommand{record, abort, std::nullopt});
}

void AttachmentMachine::renew_preparation(const proto::VolumeRecord& record) {
  proto::PrepareHandoverRequest request;
  *request.mutable_successor() = record.successor();
  request.set_is_renewal(true);
  send_preparation(record, std::move(request));
}

void AttachmentMachine::apply_event(const PreparationCommand& event) {
  const proto::HostMigrationRequest& command = event.command;
  proto::PrepareHandoverRequest request;
  proto::Successor& successor = *request.mutable_successor();
  *successor.mutable_attachment() = identity_;
  if (command.has_vm()) *successor.mutable_attachment()->mutable_vm() = command.vm();
  *successor.mutable_source() = event.record.attachment();
  successor.set_is_abort(command.is_abort());
  successor.set_is_automatic(guest_.is_return_requested());
  if (command.has_source_deadline()) *request.mutable_deadline() = command.source_deadline();
  if (command.has_token()) *request.mutable_token() = command.token();
  request.set_is_without_command(command.volume_id() == 0);
  if (event.local_member) *request.mutable_member() = *event.local_member;
  incoming_.may_claim = false;  // The handover that once brought the volume here is over.
  send_preparation(event.record, std::move(request));
}

void AttachmentMachine::send_preparation(const proto::VolumeRecord& record,
                                         proto::PrepareHandoverRequest request) {
  enter_state(Preparing{observed_.now, request.is_renewal()});
  is_recorded_ = true;
  request.set_volume_id(volume_id_.value());
  request.mutable_successor()->set_boot_count(boot_count_);
  incoming_.successor = request.successor();
  incoming_.has_source_failed = false;
  add_effect(SendPreparation{std::move(request), kPrepareTimeout});
  add_effect(ConnectMembers{record});
  if (is_handover_requested()) start_handover();
}

void AttachmentMachine::apply_event(const PreparationAnswered& event) {
  const Preparing preparing = std::get<Preparing>(state_);
  if (const absl::Status& status = event.response.status(); !status.ok()) {
    const bool is_refused = absl::IsFailedPrecondition(status);
    if (preparing.is_renewal || (guest_.is_return_requested() && !is_refused))
      return handle_source_failure(status);
    if (incoming_.successor.is_abort()) {
      end_attachment(status);
    } else {
      // etcd may have recorded the preparation, and a fence of the source may have passed the
      // volume here since. So only the record ends the attachment.
      enter_state(Resolving{});
      last_failure_ = status;
      incoming_.command_deadline = Instant::min();
      add_effect(NotifyPreparationWaiters{status});
      add_effect(NotifyServingWaiters{status});
    }
    return add_effect(RequestRecord{});
  }
  enter_state(Prepared{preparing.request_time, *event.response});
  known_revision_ = std::max(known_revision_, event.response->record_revision());
  add_effect(RequestRecord{});  // Changes of the record were ignored while preparing.
  if (incoming_.successor.is_abort() || is_handover_requested()) return start_handover();
  add_effect(NotifyServingWaiters{make_expired_error()});
  add_effect(ForwardReads{});
  add_effect(NotifyPreparationWaiters{});
}

// Switchover to this attachment.

void AttachmentMachine::apply_event(const HandoverCommand& event) {
  if (event.command.has_token()) incoming_.command_token = event.command.token();
  if (is_ended() || event.deadline < incoming_.command_deadline) return;
  incoming_.command_deadline = event.deadline;
  incoming_.source_deadline.reset();
  if (event.command.has_source_deadline())
    incoming_.source_deadline = event.command.source_deadline();
  start_handover();
}

void AttachmentMachine::start_handover() {
  if (const Prepared* prepared = std::get_if<Prepared>(&state_)) {
    enter_state(Switching{*prepared, observed_.now, absl::OkStatus()});
    return send_release(/*is_retry=*/false);
  }
  const Preparing* preparing = std::get_if<Preparing>(&state_);
  if (preparing != nullptr && preparing->is_renewal && !incoming_.successor.is_abort() &&
      !pending_timeout_) {
    start_timer(AttachmentTimeout::kRenewal, kReleaseTimeout);
  }
}

proto::ReleaseRequest AttachmentMachine::make_release_request() const {
  proto::ReleaseRequest request;
  request.set_volume_id(volume_id_.value());
  request.set_source_id(incoming_.successor.source().id());
  request.set_successor_id(identity_.id());
  request.set_boot_count(boot_count_);
  return request;
}

void AttachmentMachine::apply_event(const DirectHandoverCommand& event) {
  const proto::HostMigrationRequest& command = event.command;
  *incoming_.successor.mutable_source() = command.record().attachment();
  proto::ReleaseRequest request = make_release_request();
  proto::ReleaseRequest::Direct& direct = *request.mutable_direct();
  *direct.mutable_attachment() = identity_;
  *direct.mutable_observed_ownership() = command.observed_ownership();
  if (command.has_source_deadline()) *direct.mutable_deadline() = command.source_deadline();
  enter_state(SwitchingDirectly{});
  add_effect(SendRelease{std::move(request), kPrepareTimeout, /*is_retry=*/false});
  // All handshakes overlap the probe that precedes the release.
  add_effect(ConnectMembers{command.record()});
}

void AttachmentMachine::send_release(bool is_retry) {
  const Prepared& preparation = std::get<Switching>(state_).preparation;
  proto::ReleaseRequest request = make_release_request();
  request.set_preparation_revision(preparation.response.record_revision());
  // A domain also reports a start for the write to another volume. See DomainWriteGate instead.
  request.set_has_started_guest(guest_.has_started() && !incoming_.successor.attachment().has_vm());
  // The owner has the deadline of an abort from its preparation.
  const bool is_abort = incoming_.successor.is_abort();
  if (!is_abort && guest_.is_handover_requested()) {
    const Duration delay = observed_.now + kReleaseTimeout - preparation.request_time;
    proto::HostTime& expiry = *request.mutable_expiry_time() = preparation.response.time();
    expiry.set_clock_ns(expiry.clock_ns() + (delay + delay / 1000 * kClockDriftPerMille).count());
  } else if (!is_abort && incoming_.source_deadline) {
    *request.mutable_deadline() = *incoming_.source_deadline;
  }
  add_effect(SendRelease{std::move(request), kReleaseTimeout, is_retry});
}

void AttachmentMachine::fail_handover_command(const absl::Status& status) {
  incoming_.command_deadline = Instant::min();
  incoming_.has_source_failed = false;
  add_effect(NotifyServingWaiters{status});
}

// A silent source may be dead, and a takeover needs fewer members than a commit.
void AttachmentMachine::apply_event(const MembersUnreachable& event) {
  const bool is_source_healthy = event.is_source_reachable && is_in_state<Switching>();
  handle_release_failure(event.status);
  // The owner honours a prepared abort until its deadline.
  if (is_source_healthy && !incoming_.successor.is_abort()) fail_handover_command(event.status);
}

void AttachmentMachine::apply_event(const ReleaseAnswered& event) {
  if (!event.response.ok()) return handle_release_failure(event.response.status());
  enter_state(Owning{});
  // If this epoch is fenced, it is never opened again. A direct successor must have served first.
  incoming_.may_claim = !event.response->has_direct_successor();
  last_handover_ = get_successor(*event.response);
  outgoing_.successor_id = {};
  add_effect(OpenReservedEpoch{*event.response});
}

void AttachmentMachine::apply_event(SourceReleased) {
  start_timer(AttachmentTimeout::kSourceReleased, Duration::zero());
}

void AttachmentMachine::handle_release_failure(const absl::Status& status) {
  if (is_in_state<SwitchingDirectly>()) {
    end_attachment(status);
    return add_effect(RequestRecord{});
  }
  Switching& switching = std::get<Switching>(state_);
  if (!absl::IsUnavailable(status) || observed_.now >= switching.start_time + kReleaseRetryPeriod)
    return handle_source_failure(status);
  switching.last_refusal = status;
  start_timer(AttachmentTimeout::kReleaseRetry, kReleaseRetryDelay);
}

void AttachmentMachine::handle_source_failure(absl::Status status) {
  spdlog::warn("volume {}: handover from {} failed: {}", volume_name_,
               incoming_.successor.source().host(), format_status(status));
  enter_state(Resolving{});
  // Without proof that the source has released, an abort must not take over,
  // because the source may have written.
  incoming_.may_claim |= has_reason(status, rpc::kVolumeReleased);
  incoming_.has_source_failed = is_handover_requested() && !incoming_.successor.is_abort();
  const bool is_decided =
      incoming_.may_claim || incoming_.has_source_failed || absl::IsFailedPrecondition(status);
  last_failure_ = std::move(status);
  start_timer(AttachmentTimeout::kRecordRetry, is_decided ? 1ms : kRetryDelay);
}

}  // namespace remora
