#include "replication/attachment/attachment.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "proto/attachments.pb.h"
#include "replication/protocol/command_deadline.h"

namespace remora {
namespace {

constexpr Duration kPrepareTimeout = 10s;
// After this long without an answer, the destination takes the volume over.
constexpr Duration kReleaseTimeout = 2s;
// A source that refuses at once may be in a planned restart, which is shorter than a lease wait.
constexpr Duration kReleaseRetryPeriod = ReadLease::kDuration;
constexpr Duration kReleaseRetryDelay = 10ms;
// A direct successor that stays unrecorded for this long may have crashed, or missed the reply.
constexpr Duration kSuccessorRecordTimeout = 2s;
constexpr Duration kSuccessorProbeTimeout = 1s;
// A source whose clock is faster by more than this may refuse a release, which causes a takeover.
constexpr int kClockDriftPerMille = 1;

}  // namespace

Attachment::Attachment(HostContext& host, proto::Attachment identity,
                       const proto::VolumeRecord& record, Callback<void()> request_record,
                       HandoverListener on_handover)
    : host_(host),
      identity_(std::move(identity)),
      volume_id_(record.id()),
      volume_name_(record.name()),
      size_bytes_(record.size_bytes()),
      request_record_(std::move(request_record)),
      on_handover_(std::move(on_handover)),
      queue_(host.loop),
      retry_timer_(host.loop),
      disconnection_timer_(host.loop),
      restoration_timer_(host.loop) {}

void Attachment::read(uint64_t offset_bytes, Buffer destination, BlockDevice::Completion done) {
  queue_.read(offset_bytes, destination, std::move(done));
}

void Attachment::write(uint64_t offset_bytes, Buffer data, BlockDevice::Completion done) {
  const uint64_t size_bytes = data.size();
  write_with_progress({offset_bytes, size_bytes, std::move(data), nullptr}, std::move(done));
}

void Attachment::write_zeroes(uint64_t offset_bytes, uint64_t size_bytes,
                              BlockDevice::Completion done) {
  write_with_progress({offset_bytes, size_bytes, {}, nullptr}, std::move(done));
}

void Attachment::write_with_progress(TrackedWrite request, BlockDevice::Completion done) {
  queue_.write(request, std::move(done));
  request_handover_for_guest();
}

void Attachment::get_extents(uint64_t offset_bytes, uint64_t size_bytes, ExtentsCompletion done) {
  queue_.get_extents(offset_bytes, size_bytes, std::move(done));
}

void Attachment::abandon_write(const AbandonedWrite& write) {
  queue_.abandon_write(write);
  disconnection_timer_.start(write.may_await_reply ? kReleaseTimeout : Duration::zero(),
                             [this] { handle_disconnection(); });
}

// The source's guest may overwrite a destination's abandoned writes before this host reaches the
// source or etcd.
void Attachment::handle_disconnection() {
  if (!has_served_ && successor_.has_source() && queue_.has_only_abandoned_writes())
    queue_.fail_writes();
  if (started_guest_count_ > 0 || queue_.has_waiting_writes() ||
      !std::exchange(is_handover_requested_by_guest_, false)) {
    return;
  }
  if (facts_.state == State::kSwitching && source_channel_ && !is_handover_requested())
    return std::exchange(source_channel_, {})->discard_undelivered_requests();
  // A claim for the guest has no deadline, and may be waiting for etcd.
  if (has_source_failed_ && owner_ && owner_->get_epoch() == Epoch()) {
    set_state(State::kResolving);
    request_record_();
  }
}

void Attachment::handle_guest_event(GuestEvent event) {
  resume_time_.reset();
  if (event == GuestEvent::kStarted) ++started_guest_count_;
  // A returned connection reports the outage's pause in the same call as its start.
  if (event == GuestEvent::kStarted && was_active_before_restart_)
    restoration_timer_.start(Duration::zero(), [this] { was_active_before_restart_ = false; });
  if (event == GuestEvent::kDisconnected) {
    if (--started_guest_count_ == 0 && std::exchange(facts_.is_return_requested, false))
      request_record_();
    if (started_guest_count_ == 0) was_paused_as_owner_ = false;
    disconnection_timer_.start(Duration::zero(), [this] { handle_disconnection(); });
  } else if (event == GuestEvent::kPaused) {
    // It may be in a takeover of its own. A connection from the keeper reports its pause again.
    was_paused_as_owner_ |= std::exchange(was_active_before_restart_, false) || !is_ended();
  } else if (event == GuestEvent::kStarted || !std::exchange(was_paused_as_owner_, false)) {
    request_handover_for_guest();
  } else if (get_serving_owner({}).ok()) {
    resume_time_ = host_.loop.get_time();
  } else {
    facts_.is_return_requested = true;
    if (!is_ended()) return;
    set_state(State::kResolving);
    request_record_();
  }
}

// An owner that is cut off does not know that the destination has taken over.
void Attachment::check_resumed_guest() {
  if (resume_time_ && owner_ && !owner_->was_current_at(*resume_time_))
    facts_.is_return_requested = true;
}

proto::AttachmentRestartState Attachment::make_restart_state() const {
  proto::AttachmentRestartState state;
  *state.mutable_identity() = identity_;
  if (!is_ended() && facts_.last_handover.attachment().id() == identity_.id())
    *state.mutable_received_handover() = facts_.last_handover;
  state.set_was_paused_as_owner(was_paused_as_owner_);
  state.set_is_active(!is_ended());
  state.set_is_return_requested(facts_.is_return_requested);
  return state;
}

void Attachment::restore_state(const proto::AttachmentRestartState& state) {
  facts_.last_handover = state.received_handover();
  was_paused_as_owner_ = state.was_paused_as_owner();
  was_active_before_restart_ = state.is_active() && started_guest_count_ == 0;
  facts_.is_return_requested = state.is_return_requested();
}

void Attachment::set_state(State state) {
  REMORA_CHECK(is_transition_allowed(facts_.state, state));
  facts_.state = state;
  state_lifetime_.reset();
  retry_timer_.cancel();
  queue_.set_owner(nullptr);
  forwarding_reader_.reset();
  source_channel_.reset();
  if (state != State::kPrepared) member_channels_.clear();
  if (owner_) known_revision_ = std::max(known_revision_, owner_->get_record_revision());
  owner_.reset();
  resume_time_.reset();
}

void Attachment::end_attachment(const absl::Status& reason) {
  set_state(State::kEnded);
  last_failure_ = reason;
  is_handover_requested_by_guest_ = has_source_failed_ = false;
  facts_.may_claim = facts_.is_return_requested = false;
  command_deadline_ = Instant::min();
  unrecorded_destination_.clear();
  queue_.close_queue();
  notify_waiters(preparation_waiters_, reason);
  notify_waiters(serving_waiters_, reason);
}

void Attachment::handle_volume_deletion() {
  is_recorded_ = false;
  end_attachment(absl::NotFoundError(fmt::format("volume {} was deleted", volume_name_)));
}

void Attachment::reconcile(const metadata::VersionedVolume& volume) {
  const bool awaits_source =
      facts_.state == State::kPreparing || facts_.state == State::kSwitchingDirectly;
  if (volume.revision < known_revision_ || awaits_source) return;
  const proto::VolumeRecord& record = volume.record;
  // It may name a fenced attachment, or omit the current one.
  if (record.has_missing_proof()) return;
  if (owner_ && (owner_->get_epoch() == Epoch() || Epoch(record.epoch()) <= owner_->get_epoch())) {
    return;
  }
  known_revision_ = volume.revision;
  check_resumed_guest();
  facts_.needs_takeover = has_source_failed_ && is_handover_requested();
  const RecordReaction reaction = choose_reaction(AttachmentId(identity_.id()), facts_, record);
  is_recorded_ = reaction == RecordReaction::kRecordSuccessor ||
                 std::ranges::count(metadata::list_attachments(record), identity_.id(),
                                    &proto::Attachment::id) != 0;
  if (reaction != RecordReaction::kRecordSuccessor) successor_writer_.reset();
  switch (reaction) {
    case RecordReaction::kNone:
      return;
    case RecordReaction::kRecordSuccessor:
      return record_successor(volume);
    case RecordReaction::kAwaitSuccessor:
      return await_successor();
    case RecordReaction::kClaim:
      return claim_epoch(volume);
    case RecordReaction::kRenewPreparation:
      return renew_preparation(record);
    case RecordReaction::kAwaitForcedTakeover:
      return set_state(State::kResolving);
    case RecordReaction::kAbortMigration:
      return abort_migration(record);
    case RecordReaction::kEnd:
      spdlog::info("volume {}: attachment {:016x} has ended", volume_name_, identity_.id());
      return end_attachment(
          absl::IsFailedPrecondition(last_failure_)
              ? last_failure_
              : absl::FailedPreconditionError(fmt::format(
                    "the attachment of volume {} to host {} was ended by another command",
                    volume_name_, host_.host_name)));
  }
}

// A takeover that only a command needs must not begin after that command has failed.
void Attachment::claim_epoch(const metadata::VersionedVolume& volume) {
  const bool is_for_command = volume.record.successor().attachment().id() == identity_.id() &&
                              volume.record.attachment().id() != identity_.id() &&
                              !facts_.may_claim && !is_handover_requested_by_guest_;
  start_takeover(volume, ClaimKind::kRecovery, is_for_command ? command_deadline_ : Instant::max());
}

// The handover then continues as a prepared one would.
void Attachment::record_successor(const metadata::VersionedVolume& volume) {
  if (successor_writer_ && !successor_writer_->is_idle()) return;
  successor_writer_.emplace(host_, volume, [] {})
      .submit_change(
          [successor = facts_.last_handover](proto::VolumeRecord& record) {
            if (lacks_successor(record, successor)) *record.mutable_successor() = successor;
            return absl::OkStatus();
          },
          [this](const absl::Status&) { request_record_(); });
}

void Attachment::await_successor() {
  if (retry_timer_.is_running()) return;
  retry_timer_.start(kSuccessorRecordTimeout, [this] {
    if (unrecorded_destination_.empty()) return request_record_();
    proto::CountConnectionsRequest request;
    request.set_volume_id(volume_id_.value());
    request.set_attachment_id(facts_.last_handover.attachment().id());
    auto done = state_lifetime_.guard([this](const absl::StatusOr<proto::Empty>& response) {
      facts_.is_successor_serving = response.ok();
      facts_.is_successor_overdue = true;
      request_record_();
    });
    host_.call_through_control(unrecorded_destination_, rpc::kCheckServing, request,
                               kSuccessorProbeTimeout, std::move(done));
  });
}

bool Attachment::is_direct_successor_of(const proto::VolumeRecord& record) const {
  return facts_.state == State::kSwitchingDirectly ||
         (facts_.last_handover.attachment().id() == identity_.id() && !is_ended() &&
          lacks_successor(record, facts_.last_handover));
}

void Attachment::start_takeover(const metadata::VersionedVolume& volume, ClaimKind kind,
                                Instant deadline) {
  set_state(State::kOwning);
  is_recorded_ = true;
  released_to_ = {};
  owner_ = std::make_unique<Owner>(host_, identity_, volume, static_cast<Owner::Listener&>(*this));
  owner_->start_takeover(kind, deadline);
}

void Attachment::abort_migration(const proto::VolumeRecord& record) {
  spdlog::info("volume {}: the guest has resumed here; aborting its migration", volume_name_);
  proto::HostMigrationRequest abort;
  abort.set_is_abort(true);
  start_preparation(record, abort, StoreId());
}

void Attachment::renew_preparation(const proto::VolumeRecord& record) {
  proto::PrepareHandoverRequest request;
  *request.mutable_successor() = record.successor();
  request.set_is_renewal(true);
  send_preparation(record, std::move(request));
}

void Attachment::start_preparation(const proto::VolumeRecord& record,
                                   const proto::HostMigrationRequest& command, StoreId store_id) {
  proto::PrepareHandoverRequest request;
  *request.mutable_successor()->mutable_attachment() = identity_;
  if (command.has_vm())
    *request.mutable_successor()->mutable_attachment()->mutable_vm() = command.vm();
  *request.mutable_successor()->mutable_source() = record.attachment();
  request.mutable_successor()->set_is_abort(command.is_abort());
  if (command.has_source_deadline()) *request.mutable_deadline() = command.source_deadline();
  request.mutable_successor()->set_is_automatic(facts_.is_return_requested);
  request.set_is_without_command(command.volume_id() == 0);
  if (store_id != StoreId()) {
    proto::Member& member = *request.mutable_member();
    member.set_replica_id(host_.loop.draw_random() | 1);
    member.set_host(host_.host_name);
    member.set_store_id(store_id.value());
    member.set_role(proto::ROLE_INCOMING);
    member.set_boot_count(host_.boot_count);
  }
  facts_.may_claim = false;  // The handover that once brought the volume here is over.
  send_preparation(record, std::move(request));
  // The stream continues with the destination's records, if only with its release.
  if (command.is_abort()) queue_.end_epoch(Sequence(record.predecessor().release_sequence()));
}

void Attachment::send_preparation(const proto::VolumeRecord& record,
                                  proto::PrepareHandoverRequest request) {
  set_state(State::kPreparing);
  is_recorded_ = true;
  request.mutable_successor()->set_boot_count(host_.boot_count);
  successor_ = request.successor();
  is_renewing_ = request.is_renewal();
  preparation_time_ = host_.loop.get_time();
  has_source_failed_ = false;
  request.set_volume_id(volume_id_.value());
  host_.call_through_control(
      successor_.source().host(), rpc::kPrepareHandover, request, kPrepareTimeout,
      state_lifetime_.guard([this](const auto& response) { handle_preparation(response); }));
  connect_members(record);
  if (is_handover_requested()) start_handover();
}

void Attachment::connect_members(const proto::VolumeRecord& record) {
  for (const proto::Member& member : record.members()) {
    member_channels_.emplace_back(host_.share_channel(member))->connect();
  }
}

void Attachment::handle_preparation(
    const absl::StatusOr<proto::PrepareHandoverResponse>& response) {
  if (!response.ok()) {
    const bool is_refused = absl::IsFailedPrecondition(response.status());
    if (is_renewing_ || (facts_.is_return_requested && !is_refused))
      return handle_source_failure(response.status());
    end_attachment(response.status());
    return request_record_();
  }
  set_state(State::kPrepared);
  preparation_ = *response;
  known_revision_ = std::max(known_revision_, response->record_revision());
  request_record_();  // Changes of the record were ignored while preparing.
  if (successor_.is_abort() || is_handover_requested()) return send_release_request();
  notify_waiters(serving_waiters_, make_expired_error());
  source_channel_ =
      host_.channels.share_channel(successor_.source().host(), rpc::Route::to_volume(volume_id_));
  source_channel_->connect();
  forwarding_reader_.emplace(host_.loop, *source_channel_, volume_id_, successor_, [this] {
    retry_timer_.start(Duration::zero(), [this] { handle_source_failure(absl::AbortedError("")); });
  });
  queue_.forward_reads(*forwarding_reader_);
  notify_waiters(preparation_waiters_, absl::OkStatus());
}

void Attachment::request_handover(const proto::HostMigrationRequest& command) {
  if (is_ended() || get_deadline(host_, command) < command_deadline_) return;
  command_deadline_ = get_deadline(host_, command);
  source_deadline_.reset();
  if (command.has_source_deadline()) source_deadline_ = command.source_deadline();
  start_handover();
}

void Attachment::request_handover_for_guest() {
  if (is_ended()) return;
  is_handover_requested_by_guest_ = true;
  start_handover();
}

void Attachment::start_handover() {
  if (facts_.state == State::kPrepared) return send_release_request();
  if (facts_.state != State::kPreparing || !is_renewing_ || successor_.is_abort() ||
      retry_timer_.is_running()) {
    return;
  }
  retry_timer_.start(kReleaseTimeout, [this] {
    handle_source_failure(
        absl::DeadlineExceededError("the source has not renewed the preparation"));
  });
}

bool Attachment::is_handover_requested() const {
  return is_handover_requested_by_guest_ || host_.loop.get_time() < command_deadline_;
}

void Attachment::start_direct_handover(const proto::HostMigrationRequest& command) {
  *successor_.mutable_source() = command.record().attachment();
  proto::ReleaseRequest request;
  proto::ReleaseRequest::Direct& direct = *request.mutable_direct();
  *direct.mutable_attachment() = identity_;
  *direct.mutable_observed_ownership() = command.observed_ownership();
  if (command.has_source_deadline()) *direct.mutable_deadline() = command.source_deadline();
  send_release_request(std::move(request));
  connect_members(command.record());  // The handshakes overlap the release's two round trips.
}

void Attachment::send_release_request(proto::ReleaseRequest request) {
  const std::shared_ptr<rpc::Channel> channel = source_channel_;
  set_state(request.has_direct() ? State::kSwitchingDirectly : State::kSwitching);
  source_channel_ = channel;
  release_start_time_ = host_.loop.get_time();
  call_release(std::move(request), channel);
}

void Attachment::call_release(proto::ReleaseRequest request,
                              const std::shared_ptr<rpc::Channel>& channel) {
  // The owner has the deadline of an abort from its preparation.
  if (source_deadline_ && !is_handover_requested_by_guest_ && !successor_.is_abort())
    *request.mutable_deadline() = *source_deadline_;
  if (is_handover_requested_by_guest_ && !successor_.is_abort() && !request.has_direct()) {
    const Duration delay = host_.loop.get_time() + kReleaseTimeout - preparation_time_;
    proto::HostTime& expiry = *request.mutable_expiry_time() = preparation_.time();
    expiry.set_clock_ns(expiry.clock_ns() + (delay + delay / 1000 * kClockDriftPerMille).count());
  }
  request.set_volume_id(volume_id_.value());
  request.set_preparation_revision(preparation_.record_revision());
  request.set_source_id(successor_.source().id());
  request.set_successor_id(identity_.id());
  request.set_boot_count(host_.boot_count);
  auto done = state_lifetime_.guard([this](const auto& response) { handle_release(response); });
  const Duration timeout = request.has_direct() ? kPrepareTimeout : kReleaseTimeout;
  if (channel) return channel->call(rpc::kRelease, request, timeout, std::move(done));
  host_.call_through_control(successor_.source().host(), rpc::kRelease, request, timeout,
                             std::move(done));
}

void Attachment::handle_release(const absl::StatusOr<proto::ReleaseResponse>& response) {
  if (!response.ok()) {
    if (facts_.state == State::kSwitchingDirectly) {
      end_attachment(response.status());
      return request_record_();
    }
    if (!absl::IsUnavailable(response.status()) ||
        host_.loop.get_time() >= release_start_time_ + kReleaseRetryPeriod) {
      return handle_source_failure(response.status());
    }
    return retry_timer_.start(kReleaseRetryDelay, [this, status = response.status()] {
      successor_.is_abort() || is_handover_requested() ? call_release({}, nullptr)
                                                       : handle_source_failure(status);
    });
  }
  set_state(State::kOwning);
  // If this epoch is fenced, it is never opened again. A direct successor must have served first.
  facts_.may_claim = !response->has_direct_successor();
  facts_.last_handover = get_successor(*response);
  released_to_ = {};
  const metadata::VersionedVolume volume{response->record(), response->record_revision()};
  on_handover_(volume);
  owner_ = std::make_unique<Owner>(host_, identity_, volume, static_cast<Owner::Listener&>(*this));
  owner_->start_after_handover(*response);
}

void Attachment::handle_source_failure(const absl::Status& status) {
  spdlog::warn("volume {}: handover from {} failed: {}", volume_name_, successor_.source().host(),
               status.ToString());
  set_state(State::kResolving);
  last_failure_ = status;
  // kAborted proves that the source has released. Without that proof an abort must not take over,
  // because the source may have written.
  facts_.may_claim |= absl::IsAborted(status);
  has_source_failed_ = is_handover_requested() && !successor_.is_abort();
  const bool is_decided =
      facts_.may_claim || has_source_failed_ || absl::IsFailedPrecondition(status);
  retry_timer_.start(is_decided ? 1ms : kRetryDelay, [this] { request_record_(); });
}

void Attachment::handle_serving_change() {
  Owner* owner = owner_->is_serving() ? owner_.get() : nullptr;
  queue_.set_owner(owner);
  if (owner == nullptr) return;
  has_served_ = true;
  was_active_before_restart_ = false;
  last_failure_ = absl::OkStatus();
  facts_.may_claim |= Epoch(facts_.last_handover.reserved_epoch()) == owner->get_epoch();
  facts_.is_return_requested = false;
  unrecorded_destination_.clear();
  notify_waiters(preparation_waiters_, absl::OkStatus());
  notify_waiters(serving_waiters_, absl::OkStatus());
}

void Attachment::handle_write_progress() {
  queue_.handle_write_progress(owner_->get_stream().get_commit_point());
}

void Attachment::handle_epoch_end(const absl::Status& status, const proto::Successor& successor) {
  if (status.ok()) {
    facts_.released_epoch = owner_->get_epoch();
    facts_.last_handover = successor;
    released_to_ = AttachmentId(successor.attachment().id());
    facts_.is_successor_overdue = facts_.is_successor_serving = false;
    if (lacks_successor(owner_->get_record(), successor))
      unrecorded_destination_ = successor.attachment().host();
    if (facts_.is_return_requested || !unrecorded_destination_.empty()) {
      set_state(State::kResolving);
    } else {
      end_attachment(absl::FailedPreconditionError(
          fmt::format("host {} has released volume {}", host_.host_name, volume_name_)));
    }
    return request_record_();
  }
  check_resumed_guest();
  const bool has_claimed = owner_->get_epoch() != Epoch();
  set_state(State::kResolving);
  // The command has changed nothing, so its client may repeat it.
  if (!has_claimed && absl::IsAborted(status)) notify_waiters(serving_waiters_, status);
  last_failure_ = status;
  retry_timer_.start(1ms, [this] { request_record_(); });
}

absl::StatusOr<Owner*> Attachment::get_serving_owner(AttachmentId successor_id) {
  if (owner_ && owner_->is_serving()) return owner_.get();
  if (successor_id != AttachmentId() && successor_id == released_to_) {
    return absl::AbortedError("the volume has been released to this attachment");
  }
  return absl::UnavailableError(
      fmt::format("volume {} is changing its owner on host {}", volume_name_, host_.host_name));
}

void Attachment::await_preparation(StatusCallback done) {
  if (facts_.state == State::kPrepared) return done(absl::OkStatus());
  if (is_ended() || get_serving_owner({}).ok()) return await_serving(std::move(done));
  preparation_waiters_.push_back(std::move(done));
}

void Attachment::await_serving(StatusCallback done) {
  if (is_ended()) return done(last_failure_);
  if (get_serving_owner({}).ok()) return done(absl::OkStatus());
  serving_waiters_.push_back(std::move(done));
}

void Attachment::await_switchover(StatusCallback done) {
  const bool has_begun = is_handover_requested() || facts_.may_claim || successor_.is_abort() ||
                         facts_.state == State::kSwitching || facts_.state == State::kOwning;
  if (is_ended() || !has_begun) return done(absl::OkStatus());
  await_serving([this, done = std::move(done)](const absl::Status& status) mutable {
    status.ok() && owner_ ? owner_->await_record(std::move(done)) : done(absl::OkStatus());
  });
}

void Attachment::notify_waiters(std::vector<StatusCallback>& waiters, const absl::Status& status) {
  for (StatusCallback& waiter : std::exchange(waiters, {})) waiter(status);
}

}  // namespace remora
