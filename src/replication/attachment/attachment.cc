#include "replication/attachment/attachment.h"

#include "metadata/clones.h"
#include "replication/protocol/command_deadline.h"
#include "rpc/peer_errors.h"

namespace remora {
namespace {

using namespace attachment_effect;  // NOLINT(google-build-using-namespace)
using namespace attachment_event;   // NOLINT(google-build-using-namespace)

constexpr Duration kSuccessorProbeTimeout = 1s;
// A prepared destination probes the members in advance, which keeps that round trip out of the
// pause. A link that fails within the validity is treated like one that fails after the release.
constexpr Duration kMemberProbeInterval = 100ms;
constexpr Duration kMemberProbeValidity = 250ms;

void notify_waiters(std::vector<StatusCallback>& waiters, const absl::Status& status) {
  for (StatusCallback& waiter : std::exchange(waiters, {})) waiter(status);
}

}  // namespace

Attachment::Attachment(HostContext& host, proto::Attachment identity,
                       const proto::VolumeRecord& record, Callback<void()> request_record,
                       HandoverListener on_handover)
    : host_(host),
      machine_(std::move(identity), record, host.boot_count),
      size_bytes_(record.size_bytes()),
      request_record_(std::move(request_record)),
      on_handover_(std::move(on_handover)) {}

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
  if (!machine_.get_guest().is_handover_requested()) dispatch_event(GuestWrote{});
}

void Attachment::get_extents(uint64_t offset_bytes, uint64_t size_bytes, ExtentsCompletion done) {
  queue_.get_extents(offset_bytes, size_bytes, std::move(done));
}

void Attachment::abandon_write(const AbandonedWrite& write) {
  queue_.abandon_write(write);
  disconnection_timer_.start(
      write.may_await_reply ? AttachmentMachine::kReleaseTimeout : Duration::zero(),
      [this] { handle_disconnection(); });
}

// The source's guest may overwrite a destination's abandoned writes before this host reaches the
// source or etcd.
void Attachment::handle_disconnection() {
  if (!machine_.has_served() && machine_.get_incoming_handover().has_source() &&
      queue_.has_only_abandoned_writes()) {
    queue_.fail_writes();
  }
  if (!queue_.has_waiting_writes()) dispatch_event(ClientDisconnected{});
}

void Attachment::handle_guest_event(GuestEvent event) { dispatch_event(event); }

void Attachment::start_takeover(const metadata::VersionedVolume& volume, const Claim& claim,
                                const CommandContext& command) {
  dispatch_event(TakeoverCommand{volume, claim, command});
}

void Attachment::start_preparation(const proto::VolumeRecord& record,
                                   const proto::HostMigrationRequest& command, StoreId store_id) {
  PreparationCommand event{record, command, std::nullopt};
  probed_record_ = record;
  if (store_id != StoreId()) {
    adds_local_member_ = true;
    proto::Member& member = event.local_member.emplace();
    member.set_replica_id(host_.loop.draw_random() | 1);
    member.set_host(host_.host_name);
    member.set_store_id(store_id.value());
    member.set_role(proto::ROLE_INCOMING);
    member.set_boot_count(host_.boot_count);
  }
  dispatch_event(event);
}

void Attachment::start_direct_handover(const proto::HostMigrationRequest& command) {
  probed_record_ = command.record();
  dispatch_event(DirectHandoverCommand{command});
}

void Attachment::request_handover(const proto::HostMigrationRequest& command) {
  dispatch_event(HandoverCommand{command, get_deadline(host_, command)});
}

void Attachment::reconcile(const metadata::VersionedVolume& volume) {
  probed_record_ = volume.record;
  dispatch_event(RecordRead{volume});
  if (owner_) owner_->adopt_snapshots(volume);
}

void Attachment::handle_volume_deletion() { dispatch_event(VolumeDeleted{}); }

void Attachment::handle_serving_change() {
  Owner* owner = owner_->is_serving() ? owner_.get() : nullptr;
  queue_.set_owner(owner);
  if (owner != nullptr) dispatch_event(ServingStarted{});
}

void Attachment::handle_write_progress() {
  queue_.handle_write_progress(owner_->get_stream().get_commit_point());
}

void Attachment::retry_waiting_writes() {
  if (owner_ && owner_->is_serving()) handle_write_progress();
}

bool Attachment::has_written_since_migration() const {
  if (!owner_ || !owner_->is_serving()) return false;
  const proto::VolumeRecord& record = owner_->get_effective_record();
  return record.has_predecessor() && owner_->get_stream().get_last_sequence() >
                                         Sequence(record.predecessor().release_sequence());
}

bool Attachment::is_migration_aborted() const {
  const proto::Successor& handover = machine_.get_last_handover();
  return is_ended() && (!machine_.has_served() ||
                        (handover.is_abort() && handover.source().id() == get_identity().id()));
}

void Attachment::handle_epoch_end(const absl::Status& status, const proto::Successor& successor) {
  if (!status.ok()) return dispatch_event(EpochFailed{status});
  dispatch_event(EpochReleased{successor, owner_->get_record()});
}

absl::StatusOr<Owner*> Attachment::get_serving_owner(AttachmentId successor_id) {
  if (owner_ && owner_->is_serving()) return owner_.get();
  if (machine_.has_released_to(successor_id))
    return rpc::make_aborted_error(rpc::kVolumeReleased,
                                   "the volume has been released to this attachment");
  return absl::UnavailableError(fmt::format("volume {} is changing its owner on host {}",
                                            machine_.get_volume_name(), host_.host_name));
}

void Attachment::await_preparation(StatusCallback done) {
  if (machine_.get_state() == AttachmentState::kPrepared) return done(absl::OkStatus());
  if (is_ended() || get_serving_owner({}).ok()) return await_serving(std::move(done));
  preparation_waiters_.push_back(std::move(done));
}

void Attachment::await_serving(StatusCallback done) {
  if (is_ended()) return done(machine_.get_last_failure());
  if (get_serving_owner({}).ok()) return done(absl::OkStatus());
  serving_waiters_.push_back(std::move(done));
}

void Attachment::await_switchover(StatusCallback done) {
  if (is_ended() || !machine_.has_switchover_begun(host_.loop.get_time()))
    return done(absl::OkStatus());
  await_serving([this, done = std::move(done)](const absl::Status& status) mutable {
    status.ok() && owner_ ? owner_->await_record(std::move(done)) : done(absl::OkStatus());
  });
}

void Attachment::dispatch_event(const AttachmentEvent& event) {
  AttachmentObservation observation{.now = host_.loop.get_time()};
  if (owner_) {
    const std::optional<Instant> resume_time = machine_.get_guest().get_resume_time();
    observation.owner = {
        .epoch = owner_->get_epoch(),
        .record_revision = owner_->get_record_revision(),
        .is_serving = owner_->is_serving(),
        .was_current_at_resume = resume_time && owner_->was_current_at(*resume_time)};
  }
  const auto effects = machine_.handle_event(event, observation);
  on_restart_state_change_();
  for (const Effect& effect : effects)
    std::visit([this](const auto& alternative) { execute_effect(alternative); }, effect);
}

void Attachment::execute_effect(EnterState effect) {
  state_lifetime_.reset();
  state_timer_.cancel();
  member_probe_.reset();
  probe_timer_.cancel();
  queue_.set_owner(nullptr);
  forwarding_reader_.reset();
  if (effect.state != AttachmentState::kSwitching) source_channel_.reset();
  if (effect.state != AttachmentState::kPrepared) {
    member_channels_.clear();
    ancestor_probe_.reset();
  }
  owner_.reset();
}

void Attachment::execute_effect(StartTimer effect) {
  state_timer_.start(effect.delay, [this, timeout = effect.timeout] { dispatch_event(timeout); });
}

void Attachment::execute_effect(RequestRecord) { request_record_(); }

void Attachment::execute_effect(ScheduleDisconnectionCheck) {
  disconnection_timer_.start(Duration::zero(), [this] { handle_disconnection(); });
}

void Attachment::execute_effect(ScheduleRestorationEnd) {
  restoration_timer_.start(Duration::zero(), [this] { dispatch_event(RestorationEnded{}); });
}

void Attachment::probe_ancestors(StatusCallback done) {
  if (metadata::get_ancestors(probed_record_).empty()) return done(absl::OkStatus());
  ancestor_probe_.emplace(host_, probed_record_, std::move(done));
}

void Attachment::probe_members(StatusCallback done) {
  using enum MemberProbe::Goal;
  member_probe_.emplace(host_, probed_record_,
                        adds_local_member_ ? kCommitWithLocalMember : kCommit,
                        [this, expiry_time = host_.loop.get_time() + kMemberProbeValidity,
                         done = std::move(done)](const absl::Status& status) mutable {
                          if (status.ok()) probe_expiry_time_ = expiry_time;
                          done(status);
                        });
}

void Attachment::schedule_member_probe() {
  probe_timer_.start(kMemberProbeInterval, [this] {
    probe_members([this](const absl::Status&) { schedule_member_probe(); });
  });
}

void Attachment::execute_effect(const SendPreparation& effect) {
  if (effect.request.is_renewal() || effect.request.successor().is_abort()) {
    probe_ancestors([](const absl::Status&) {});
    return send_preparation(effect);
  }
  const auto finish_probes = [this, effect](const absl::Status& status) {
    status.ok() ? send_preparation(effect) : dispatch_event(PreparationAnswered{status});
  };
  probe_ancestors([this, finish_probes](const absl::Status& status) {
    status.ok() ? probe_members(finish_probes) : finish_probes(status);
  });
}

void Attachment::send_preparation(const SendPreparation& effect) {
  host_.call_through_control(get_source_host(), rpc::kPrepareHandover, effect.request,
                             effect.timeout, state_lifetime_.guard([this](const auto& response) {
                               dispatch_event(PreparationAnswered{response});
                             }));
}

void Attachment::execute_effect(const ConnectMembers& effect) {
  for (const proto::Member& member : effect.record.members())
    member_channels_.emplace_back(host_.share_channel(member))->connect();
  // The connection of call_through_control(), whose handshake would otherwise follow the probe.
  host_.control_loop.post([&channels = host_.control_channels, source = get_source_host()] {
    channels.share_channel(source, {})->connect();
  });
}

void Attachment::execute_effect(ForwardReads) {
  source_channel_ =
      host_.channels.share_channel(get_source_host(), rpc::Route::to_volume(get_volume_id()));
  source_channel_->connect();
  forwarding_reader_.emplace(host_.loop, *source_channel_, get_volume_id(),
                             machine_.get_incoming_handover(),
                             [this] { dispatch_event(SourceReleased{}); });
  queue_.forward_reads(*forwarding_reader_);
  schedule_member_probe();
}

// The guest waits for the release, so this probes no ancestor: its members may be known only to
// etcd.
void Attachment::execute_effect(const SendRelease& effect) {
  if (effect.is_retry || host_.loop.get_time() < probe_expiry_time_) return send_release(effect);
  probe_members([this, effect](const absl::Status& status) {
    const bool is_source_reachable = member_probe_->has_answered(get_source_host());
    member_probe_.reset();
    if (status.ok()) return send_release(effect);
    dispatch_event(MembersUnreachable{status, is_source_reachable});
  });
}

void Attachment::send_release(const SendRelease& effect) {
  auto done = state_lifetime_.guard(
      [this](const auto& response) { dispatch_event(ReleaseAnswered{response}); });
  if (source_channel_ && !effect.is_retry)
    return source_channel_->call(rpc::kRelease, effect.request, effect.timeout, std::move(done));
  host_.call_through_control(get_source_host(), rpc::kRelease, effect.request, effect.timeout,
                             std::move(done));
}

void Attachment::execute_effect(DiscardRelease) {
  if (member_probe_)
    return dispatch_event(ReleaseAnswered{absl::CancelledError("the guest has disconnected")});
  if (source_channel_) std::exchange(source_channel_, {})->discard_undelivered_requests();
}

void Attachment::create_owner(const metadata::VersionedVolume& volume) {
  owner_ =
      std::make_unique<Owner>(host_, get_identity(), volume, static_cast<Owner::Listener&>(*this));
}

void Attachment::execute_effect(const StartTakeover& effect) {
  create_owner(effect.volume);
  owner_->start_takeover(effect.claim, effect.command);
}

void Attachment::execute_effect(const OpenReservedEpoch& effect) {
  const metadata::VersionedVolume volume{effect.release.record(), effect.release.record_revision()};
  on_handover_(volume);
  create_owner(volume);
  owner_->start_after_handover(effect.release);
}

// The handover then continues as a prepared one would.
void Attachment::execute_effect(const RecordSuccessor& effect) {
  if (successor_writer_ && !successor_writer_->is_idle()) return;
  successor_writer_.emplace(host_, effect.volume, [] {})
      .submit_change(
          [successor = machine_.get_last_handover()](proto::VolumeRecord& record) {
            if (lacks_successor(record, successor)) *record.mutable_successor() = successor;
            return absl::OkStatus();
          },
          [this](const absl::Status&) { request_record_(); });
}

void Attachment::execute_effect(CancelSuccessorRecording) { successor_writer_.reset(); }

void Attachment::execute_effect(ProbeSuccessor) {
  proto::CountConnectionsRequest request;
  request.set_volume_id(get_volume_id().value());
  request.set_attachment_id(machine_.get_last_handover().attachment().id());
  auto done = state_lifetime_.guard([this](const absl::StatusOr<proto::Empty>& response) {
    dispatch_event(SuccessorProbed{.is_serving = response.ok()});
  });
  host_.call_through_control(get_unrecorded_destination(), rpc::kCheckServing, request,
                             kSuccessorProbeTimeout, std::move(done));
}

void Attachment::execute_effect(const CloseQueue& effect) {
  if (!effect.destination || !resume_query_) return queue_.close_queue();
  queue_.close_queue([this, destination = *effect.destination] {
    resume_query_(destination, state_lifetime_.guard([this](bool has_resumed) {
      has_resumed ? dispatch_event(DomainResumed{}) : queue_.close_queue();
    }));
  });
}

void Attachment::execute_effect(const NotifyPreparationWaiters& effect) {
  notify_waiters(preparation_waiters_, effect.status);
}

void Attachment::execute_effect(const NotifyServingWaiters& effect) {
  notify_waiters(serving_waiters_, effect.status);
}

}  // namespace remora
