#include "replication/owner/owner.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "replication/protocol/command_deadline.h"
#include "replication/record/ownership_state.h"
#include "replication/snapshot/ancestor_cache.h"
#include "rpc/peer_errors.h"

namespace remora {
namespace {

// Short enough to keep the read lease valid.
constexpr Duration kActiveHeartbeatInterval = 250ms;
// After kIdleRoundCount converged rounds without a guest request. The next read waits for a lease.
constexpr Duration kIdleHeartbeatInterval = 2s;
constexpr int kIdleRoundCount = 120;
// After a member's failure. It doubles in each round, up to kActiveHeartbeatInterval.
constexpr Duration kReconnectDelay = 10ms;
// If the members have left less of the lease than this, etcd renews it.
constexpr Duration kLeaseRenewalMargin = 400ms;
// The swap that records a handover starts heartbeats, watches and plans, which would compete with
// the first writes of this guest and of those that migrate with it. A command does not wait for
// this.
constexpr Duration kHandoverRecordDelay = 50ms;

proto::SwitchoverCause get_switchover_cause(bool is_for_command, bool has_started_guest) {
  if (is_for_command) return proto::SWITCHOVER_CAUSE_COMMAND;
  return has_started_guest ? proto::SWITCHOVER_CAUSE_GUEST : proto::SWITCHOVER_CAUSE_UNKNOWN;
}

// A host's owners send their heartbeats at the same moments, so that those share wake-ups and
// packets. Hosts differ in phase, lest a store receive all of them at once.
Duration get_time_to_next_tick(const HostContext& host, Duration interval) {
  const Duration phase(host.process_ids.current % interval.count());
  return interval - (host.loop.get_time().time_since_epoch() + phase) % interval;
}

absl::Status make_owner_change_error() {
  return absl::FailedPreconditionError("the volume is changing its owner");
}

}  // namespace

Owner::Owner(HostContext& host, proto::Attachment attachment, metadata::VersionedVolume volume,
             Owner::Listener& listener)
    : host_(host),
      attachment_(std::move(attachment)),
      listener_(listener),
      record_(volume.record),
      record_revision_(volume.revision),
      writer_(host, std::move(volume), [this] { handle_record_change(); }),
      links_(host),
      share_(host.loop),
      stream_(host.loop, links_, share_, *this),
      heartbeats_(host.loop, record_, record_revision_, links_, stream_, heat_, *this),
      lease_(host.loop),
      membership_(host.loop, writer_, links_, witnesses_, stream_, heartbeats_),
      exclusion_(host, writer_, links_, stream_),
      closer_(host, writer_, links_, stream_, heartbeats_, *this),
      heartbeat_interval_(kActiveHeartbeatInterval),
      heartbeat_timer_(host.loop),
      lease_expiry_timer_(host.loop) {}

// An internal attachment either has checked the owner already, or exists to displace it.
void Owner::start_takeover(const Claim& claim, const CommandContext& command) {
  const bool replaces_guest = has_guest(record_) && record_.attachment().id() != attachment_.id() &&
                              claim.kind != ClaimKind::kAttach && !attachment_.is_internal();
  if (!replaces_guest || record_.has_missing_proof()) return submit_claim(claim, command);
  claim_gate_.emplace(host_, record_, [=, this](const absl::Status& status) {
    status.ok() ? submit_claim(claim, command) : end_epoch(status);
  });
}

void Owner::submit_claim(const Claim& claim, const CommandContext& command) {
  const proto::SwitchoverCause cause =
      get_switchover_cause(command.token.has_value(), listener_.has_started_guest());
  writer_.submit_command_change(
      command,
      [this, claim, cause](proto::VolumeRecord& record) {
        // A command's claim that was delayed must not undo a later command.
        if (claim.kind != ClaimKind::kRecovery && record.epoch() != record_.epoch()) {
          return absl::AbortedError(
              fmt::format("the owner of volume {} changed during the command", record.name()));
        }
        can_earlier_epoch_hold_lease_ = can_epoch_hold_lease(record);
        has_previous_owner_exited_ = record.epoch() == record.opened_epoch() &&
                                     record.owner_process_id() != 0 &&
                                     record.owner_process_id() == host_.process_ids.exited;
        record.set_owner_process_id(host_.process_ids.current);
        record.set_claim_id(host_.loop.draw_random());
        // A repeated claim keeps the cause of the first.
        if (record.successor().attachment().id() == attachment_.id() &&
            record.attachment().id() != attachment_.id()) {
          record.mutable_successor()->set_cause(cause);
        }
        if (claim.kind == ClaimKind::kAttach || claim.kind == ClaimKind::kForcedAttach)
          witnesses_.waive_lost_members(record);
        return claim_epoch(record, attachment_, claim.kind, claim.fence);
      },
      [this](const absl::Status& status) { status.ok() ? start_seal() : end_epoch(status); });
}

void Owner::start_seal() {
  const Epoch epoch(writer_.get_volume().record.epoch());
  spdlog::info("volume {}: claimed epoch {}", record_.name(), epoch);
  writer_.require_epoch(epoch);
  stream_.start(epoch, Sequence());
  takeover_.emplace(host_, record_, links_, witnesses_, stream_,
                    [this] { record_end_if_finished(); });
  set_phase(Phase::kTakingOver);
  adopt_record();
}

void Owner::record_end_if_finished() {
  if (phase_ != Phase::kTakingOver || !takeover_->is_finished()) return;
  set_phase(Phase::kRecordingEnd);
  writer_.submit_change(
      [this](proto::VolumeRecord& record) {
        const StreamEnd& end = takeover_->get_end();
        const bool is_released = end.release.epoch != Epoch();
        // An epoch that has written has outlasted all earlier leases, so only its own could remain.
        if (has_previous_owner_exited_ && !is_released &&
            end.get_end() > Sequence(record.last_end())) {
          can_earlier_epoch_hold_lease_ = false;
        }
        if (is_released && end.successor.has_attachment()) {
          *record.mutable_successor() = end.successor;
          can_earlier_epoch_hold_lease_ = true;  // A source can release only its own lease.
        }
        record_takeover(record, end.get_end(), end.release);
        return absl::OkStatus();
      },
      [this](const absl::Status& status) { status.ok() ? open_epoch() : end_epoch(status); });
}

void Owner::open_epoch() {
  if (phase_ == Phase::kEnded) return;
  if (metadata::get_owner(record_).id() != attachment_.id()) {
    return end_epoch(absl::AbortedError("the volume had already been released"));
  }
  REMORA_CHECK_EQ(stream_.get_commit_point(), stream_.get_last_sequence());
  closer_.adopt_preparation();
  stream_.raise_snapshot_stamp(Sequence(record_.snapshot_stamp()));
  stream_.publish_commits();
  heartbeats_.start_round();
  set_phase(Phase::kOpening);
  const Duration wait =
      can_earlier_epoch_hold_lease_
          ? takeover_->get_seal_time() + ReadLease::kExpiryWait - host_.loop.get_time()
          : Duration::zero();
  lease_expiry_timer_.start(std::max(wait, Duration::zero()), [this] { start_serving_if_ready(); });
}

bool Owner::is_opening_witnessed() const {
  return witnesses_.has_quorum(
      [](const MemberLink& link) { return link.session.has_applied_ends; });
}

// If etcd is lost, the members must know every epoch that has served, and where the last one ended.
void Owner::start_serving_if_ready() {
  if (phase_ == Phase::kOpening && !lease_expiry_timer_.is_running() &&
      heartbeats_.is_opening_stored() && is_opening_witnessed() &&
      heartbeats_.is_direct_successor_stored()) {
    if (!record_.unfenced_hosts().empty()) {
      writer_.submit_change(
          [](proto::VolumeRecord& record) {
            record.clear_unfenced_hosts();
            return absl::OkStatus();
          },
          [](const absl::Status&) {});
    }
    set_phase(Phase::kServing);
  }
}

void Owner::start_after_handover(const proto::ReleaseResponse& release) {
  const Sequence release_sequence(release.release_sequence());
  const uint64_t source_epoch = record_.epoch();
  proto::Successor successor = get_successor(release);
  // A source of version 0.5.0 sends no cause.
  successor.set_cause(
      release.cause() != proto::SWITCHOVER_CAUSE_UNKNOWN
          ? release.cause()
          : get_switchover_cause(release.has_direct_successor(), listener_.has_started_guest()));
  *record_.mutable_successor() = successor;
  record_handover(record_, release_sequence);
  if (release.has_direct_successor()) heartbeats_.set_direct_successor(successor);
  const Epoch epoch(record_.epoch());
  links_.update(record_);
  for (const uint64_t id : release.uncounted_replica_ids()) {
    if (MemberLink* link = links_.find_link(ReplicaId(id))) link->is_suspended = true;
  }
  stream_.start(epoch, release_sequence);
  stream_.raise_snapshot_stamp(Sequence(release.snapshot_stamp()));
  stream_.publish_commits();
  // The first writes follow the first heartbeat without waiting for its reply.
  for (const auto& link : links_) stream_.start_link(*link);
  send_heartbeats();
  writer_.submit_change(
      [this, source_epoch, release_sequence, successor,
       may_lower_quorum = release.may_lower_quorum()](proto::VolumeRecord& record) {
        if (record.epoch() != source_epoch) return absl::AbortedError("a takeover has begun");
        *record.mutable_successor() = successor;
        record.set_owner_process_id(host_.process_ids.current);
        record_handover(record, release_sequence);
        for (const auto& link : links_) {
          if (link->is_suspended) revoke_announcement(record, link->address.replica_id);
        }
        if (may_lower_quorum && record.is_shrinking()) finish_shrinking(record);
        return absl::OkStatus();
      },
      [this, epoch](const absl::Status& status) {
        writer_.require_epoch(epoch);
        if (!status.ok()) return end_epoch(status);
        // No swap of the source can be applied any more, so the record says who counts.
        for (const auto& link : links_) link->is_suspended = false;
        heartbeats_.set_direct_successor(std::nullopt);
        adopt_record();
      },
      kHandoverRecordDelay);
  // A takeover ignores a direct release unless it finds that the successor has accepted it.
  set_phase(release.has_direct_successor() ? Phase::kOpening : Phase::kServing);
}

void Owner::handle_record_change() {
  const proto::VolumeRecord& stored = writer_.get_volume().record;
  if (writer_.is_superseded()) {
    end_epoch(absl::AbortedError(fmt::format("epoch {} has begun", stored.epoch())));
  } else if (phase_ != Phase::kClaiming && Epoch(stored.epoch()) == get_epoch() &&
             (stored.swap_token() != record_.swap_token() ||
              stored.snapshots_version() != record_.snapshots_version() ||
              get_record_revision() != record_revision_)) {
    adopt_record();
  }
}

void Owner::adopt_record() {
  record_ = writer_.get_volume().record;
  record_revision_ = writer_.get_volume().revision;
  share_.set_pause_expected(record_.has_successor());
  const MemberMask removed_members = links_.update(record_);
  stream_.forget_members(removed_members);
  if (reads_) reads_->forget_members(removed_members);
  if (clone_reader_ && metadata::get_ancestors(record_).empty()) clone_reader_->remove_parent();
  stream_.handle_link_change();
  send_heartbeats();
}

void Owner::set_phase(Phase phase) {
  if (phase_ == Phase::kEnded) return;
  REMORA_CHECK(phase_ <= phase);
  const bool was_serving = is_serving();
  phase_ = phase;
  if (is_serving() == was_serving) return;
  if (is_serving()) {
    spdlog::info("volume {}: serving epoch {} from sequence {}", record_.name(), get_epoch(),
                 stream_.get_commit_point());
    reads_.emplace(host_.loop, links_, stream_, lease_, heat_, share_,
                   [this] { heartbeats_.start_round(); });
    if (const auto& ancestors = metadata::get_ancestors(record_); !ancestors.empty())
      clone_reader_.emplace(*reads_, ParentLayer(ancestors, make_cache_opener(host_)));
  } else {
    clone_reader_.reset();
    reads_.reset();
    membership_.cancel_probe(make_owner_change_error());
  }
  listener_.handle_serving_change();
}

void Owner::end_epoch(const absl::Status& status, const proto::Successor& successor) {
  if (phase_ == Phase::kEnded) return;
  spdlog::info("volume {}: epoch {} ended: {}", record_.name(), get_epoch(),
               status.ok() ? "released" : format_status(status));
  set_phase(Phase::kEnded);
  host_.loop.defer(lifetime_.guard(
      [this, status, successor] { listener_.handle_epoch_end(status, successor); }));
}

void Owner::handle_release_start() {
  exclusion_.stop_excluding();
  set_phase(Phase::kReleasing);
}

void Owner::handle_release_end(const proto::Successor& successor) {
  end_epoch(absl::OkStatus(), successor);
}

void Owner::read(const ReadQuery& query, Completion done) {
  REMORA_CHECK(is_serving());
  record_guest_request();
  if (clone_reader_) return clone_reader_->read(query, std::move(done));
  reads_->read(query, std::move(done));
}

bool Owner::can_append(RecordKind kind) {
  // Data that no three members have room for would hold up the discards behind it.
  return stream_.has_capacity() &&
         (kind != RecordKind::kData ||
          links_.can_commit([](const MemberLink& link) { return link.is_accepting_writes(); }));
}

Sequence Owner::append(const RecordHeader& header, Buffer data, bool is_copy) {
  REMORA_CHECK(is_serving());
  record_guest_request();
  if (is_copy) copy_sequences_.push_back(stream_.get_last_sequence() + 1);
  return stream_.append_new(header, std::move(data));
}

void Owner::handle_commit(Instant issue_time) {
  lease_.extend(issue_time);
  bool is_copy = get_record().rollback_snapshot_id() != 0;
  const Sequence commit_point = stream_.get_commit_point();
  for (; !copy_sequences_.empty() && copy_sequences_.front() <= commit_point;
       copy_sequences_.pop_front()) {
    is_copy |= copy_sequences_.front() == commit_point;
  }
  if (is_serving() && !is_copy) host_.record_commit(issue_time);
  record_end_if_finished();
  if (is_serving() || phase_ == Phase::kReleasing) listener_.handle_write_progress();
  cutter_.handle_commit();
  closer_.advance();
}

void Owner::handle_report() {
  if (announcer_.announce_members()) stream_.handle_link_change();
  lease_.extend(links_.find_quorum_value(Instant::min(),
                                         [](const MemberLink& link) { return link.lease_start; }));
  if (phase_ == Phase::kTakingOver) takeover_->advance_seal();
  start_serving_if_ready();
  if (is_serving()) announcer_.record_witnesses();
  if (is_sealed() && phase_ != Phase::kEnded) exclusion_.include_returned_members();
  if (phase_ == Phase::kOpening || is_serving()) {
    exclusion_.exclude_failed_members();
    membership_.advance();
  }
  heartbeat_barrier_.notify_waiters();
  if (!is_serving()) return;
  cutter_.handle_report();
  reads_->retry_waiting_reads();
  listener_.handle_write_progress();
  if (is_serving()) closer_.retry_waiting_release();
}

// A failed member may be back soon, and a nearly full one may have space after its checkpoint.
void Owner::reset_heartbeat_interval() {
  heartbeat_interval_ = kReconnectDelay;
  heartbeat_timer_.start(kReconnectDelay, [this] { send_heartbeats(); });
}

void Owner::handle_link_failure(MemberLink& link, const absl::Status& status) {
  if (has_reason(status, rpc::kEpochFenced)) return end_epoch(status);
  const bool is_full = absl::IsResourceExhausted(status);
  if (link.state != MemberLink::State::kFailed && !(is_full && link.is_nearly_full)) {
    spdlog::warn("volume {}: member on {} failed: {}", record_.name(), link.member.host(),
                 is_full ? "its store has no free space" : format_status(status));
    reset_heartbeat_interval();
  }
  if (link.state != MemberLink::State::kFailed) link.failure_time = host_.loop.get_time();
  link.state = MemberLink::State::kFailed;
  link.is_nearly_full |= is_full;
  link.is_reported_lost |= absl::IsFailedPrecondition(status);
  link.session = {};
  link.session_lifetime.reset();
  idle_round_count_ = std::min(idle_round_count_, kIdleRoundCount - 1);
  stream_.forget_members(link.bit);
  stream_.handle_link_change();
  if (phase_ == Phase::kTakingOver) takeover_->advance_seal();
  start_serving_if_ready();
  heartbeat_barrier_.notify_waiters();
}

void Owner::record_guest_request() {
  if (std::exchange(idle_round_count_, 0) >= kIdleRoundCount) send_heartbeats();
}

void Owner::send_heartbeats() {
  if (links_.update_locations()) stream_.handle_link_change();
  heartbeats_.start_round();
  if (is_serving() && links_.select(std::mem_fn(&MemberLink::awaits_announcement)) != 0)
    witness_relay_.relay_heartbeats(witnesses_.find_awaited_witnesses(/*is_sealing=*/false));
  const bool is_idle =
      is_serving() && heartbeats_.is_converged() && idle_round_count_ >= kIdleRoundCount - 1;
  idle_round_count_ =
      is_idle ? kIdleRoundCount : std::min(idle_round_count_ + 1, kIdleRoundCount - 1);
  heartbeat_interval_ = std::min(2 * heartbeat_interval_, kActiveHeartbeatInterval);
  heartbeat_timer_.start(
      get_time_to_next_tick(host_, is_idle ? kIdleHeartbeatInterval : heartbeat_interval_), [this] {
        if (is_serving() &&
            (idle_round_count_ < kIdleRoundCount - 1 || reads_->has_waiting_reads()) &&
            !lease_.is_valid_for(kLeaseRenewalMargin)) {
          renew_lease_from_etcd();
        }
        send_heartbeats();
      });
}

void Owner::renew_lease_from_etcd() {
  if (std::exchange(is_reading_record_, true)) return;
  auto extend_lease = [this, send_time = host_.loop.get_time()](const auto& volume) {
    is_reading_record_ = false;
    if (!volume.ok() || Epoch(volume->record.epoch()) != get_epoch()) return;
    // etcd may have been rolled back.
    lease_.extend(std::min(send_time, witnesses_.find_lease_start()));
  };
  metadata::read_volume(host_.key_values, VolumeId(record_.id()), lifetime_.guard(extend_lease));
}

// New members cannot help a seal, which needs the replies of those that may hold the data. If they
// failed too, they would prevent it.
bool Owner::is_sealed() const {
  return phase_ != Phase::kClaiming && (!takeover_ || takeover_->is_copying());
}

void Owner::abandon_members(const proto::ChangeMembersRequest& request) {
  for (const uint64_t id : request.abandoned_replica_ids()) {
    MemberLink* link = links_.find_link(ReplicaId(id));
    if (link != nullptr && link->state == MemberLink::State::kFailed) link->is_abandoned = true;
  }
  if (phase_ == Phase::kTakingOver) takeover_->advance_seal();
}

void Owner::waive_lost_members(const CommandContext& command) {
  writer_.submit_command_change(
      command,
      [this](proto::VolumeRecord& record) {
        witnesses_.waive_lost_members(record);
        return absl::OkStatus();
      },
      [](const absl::Status& /*status*/) {});
}

void Owner::change_members(const proto::ChangeMembersRequest& request, StatusCallback done) {
  if (!request.abandoned_replica_ids().empty()) {
    if (request.record_revision() == get_record_revision()) abandon_members(request);
    return done(absl::OkStatus());
  }
  if (!is_sealed() || phase_ == Phase::kEnded ||
      (request.removed_replica_id() != 0 && !is_serving())) {
    return done(make_owner_change_error());
  }
  membership_.change_members(request, std::move(done));
}

void Owner::confirm_members(const std::string& ignored_host, StatusCallback done) {
  if (!is_serving()) return done(make_owner_change_error());
  heartbeat_barrier_.add_waiter(
      {heartbeats_.start_round(), stream_.get_commit_point(), ignored_host, std::move(done)});
}

// Only an epoch that has served knows that the leases of all earlier ones have expired.
void Owner::release_lease(StatusCallback done) {
  if (!is_serving()) return done(absl::OkStatus());
  set_phase(Phase::kReleasing);
  writer_.submit_change(
      [this](proto::VolumeRecord& record) {
        record.set_leaseless_epoch(get_epoch().value());
        return absl::OkStatus();
      },
      std::move(done));
}

void Owner::await_record(StatusCallback done) { writer_.await_changes(std::move(done)); }

MemberMask Owner::find_awaited_witnesses() const {
  if (!is_sealed()) return witnesses_.find_awaited_witnesses(/*is_sealing=*/true);
  const bool can_commit = is_serving() && links_.can_commit(std::mem_fn(&MemberLink::is_streaming));
  return can_commit ? 0 : witnesses_.find_awaited_witnesses(/*is_sealing=*/false);
}

proto::OwnedVolumeReport Owner::make_report() const {
  const MemberMask awaited_witnesses = find_awaited_witnesses();
  proto::OwnedVolumeReport report;
  report.set_volume_id(record_.id());
  report.set_epoch(get_epoch().value());
  for (const auto& link : links_) {
    proto::OwnedVolumeReport::MemberState& member = *report.add_members();
    member.set_replica_id(link->address.replica_id.value());
    member.set_is_accepting_writes(link->is_accepting_writes());
    member.set_is_complete(link->session.is_complete);
    if (phase_ == Phase::kTakingOver && takeover_->is_awaited(*link)) {
      report.add_awaited_replica_ids(member.replica_id());
    }
    if ((link->bit & awaited_witnesses) != 0) report.add_awaited_witness_ids(member.replica_id());
  }
  report.set_is_stalled(
      (awaited_witnesses != 0 && report.awaited_replica_ids().empty()) ||
      (is_sealed() && !links_.can_commit(std::mem_fn(&MemberLink::is_accepting_writes))));
  report.set_is_converged(is_serving() && heartbeats_.is_converged());
  if (reads_) *report.mutable_read_counts() = reads_->get_counts();
  return report;
}

}  // namespace remora
