#include "node/domain_write_gate.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace remora {
namespace {

constexpr Duration kMinPollInterval = 100us;
constexpr Duration kMaxPollInterval = 100ms;
constexpr Duration kQueryTimeout = 1500ms;  // Below the timeout of rpc::kInspectDomain.

// A later job hides the end of the migration for which the hook has prepared `destination`.
OutgoingPhase get_migration_phase(OutgoingStatus status, const proto::VirtualMachine& destination) {
  const bool has_job =
      status.phase == OutgoingPhase::kMigrating || status.phase == OutgoingPhase::kSwitchingOver;
  const bool is_later_job =
      has_job && destination.source_job_id() != 0 && destination.source_job_id() != status.job_id;
  return is_later_job ? OutgoingPhase::kMayHaveResumed : status.phase;
}

}  // namespace

DomainWriteGate::DomainWriteGate(EventLoop& loop, Attachment& attachment,
                                 SwitchoverListener& listener)
    : loop_(loop),
      attachment_(attachment),
      listener_(listener),
      retry_timer_(loop),
      failure_timer_(loop) {
  listener.set_attachment(*this);
  attachment.set_write_gate([this] { return admit_source_writes() && listener_.admit_writes(); });
  attachment.set_resume_query(
      [this](const proto::VirtualMachine& destination, Callback<void(bool)> done) {
        query_outgoing_phase([destination, done = std::move(done)](OutgoingStatus status) mutable {
          done(get_migration_phase(status, destination) == OutgoingPhase::kMayHaveResumed);
        });
      });
}

DomainWriteGate::~DomainWriteGate() {
  attachment_.set_write_gate({});
  attachment_.set_resume_query({});
}

OutgoingStatus DomainWriteGate::poll_status() {
  return {listener_.poll_outgoing_phase(), listener_.get_outgoing_job_id()};
}

AttachmentId DomainWriteGate::find_destination() const {
  const Owner* owner = attachment_.get_owner();
  if (owner == nullptr) return {};
  const proto::Successor& successor = owner->get_effective_record().successor();
  if (successor.is_abort() || !successor.attachment().vm().is_incoming()) return {};
  return AttachmentId(successor.attachment().id());
}

MigrationPause DomainWriteGate::get_migration_pause() {
  if (find_destination() == AttachmentId()) return MigrationPause::kNotExpected;
  return listener_.poll_outgoing_phase() == OutgoingPhase::kSwitchingOver
             ? MigrationPause::kStarted
             : MigrationPause::kExpected;
}

void DomainWriteGate::query_outgoing_phase(Callback<void(OutgoingStatus)> done) {
  poll_until_answered(loop_.get_time() + kQueryTimeout, std::move(done));
}

void DomainWriteGate::poll_until_answered(Instant deadline, Callback<void(OutgoingStatus)> done) {
  const OutgoingStatus status = poll_status();
  if (status.phase != OutgoingPhase::kQueryPending) return done(status);
  if (loop_.get_time() >= deadline) return done({OutgoingPhase::kMonitorFailed, 0});
  loop_.start_timer(loop_.get_time() + 1ms,
                    lifetime_.guard([this, deadline, done = std::move(done)]() mutable {
                      poll_until_answered(deadline, std::move(done));
                    }));
}

bool DomainWriteGate::admit_source_writes() {
  const AttachmentId destination_id = find_destination();
  if (destination_id == AttachmentId()) return true;
  const proto::VolumeRecord& record = attachment_.get_owner()->get_effective_record();
  switch (get_migration_phase(poll_status(), record.successor().attachment().vm())) {
    case OutgoingPhase::kUnmonitored:
    case OutgoingPhase::kNeverPaused:
    case OutgoingPhase::kMigrating:
    case OutgoingPhase::kSwitchingOver:
      poll_interval_ = {};
      has_logged_monitor_failure_ = false;
      return true;
    case OutgoingPhase::kMayHaveResumed:
      cancel_preparation(destination_id);
      return false;
    case OutgoingPhase::kMonitorFailed:
      if (!std::exchange(has_logged_monitor_failure_, true)) {
        spdlog::warn(
            "volume {}: writes wait, because the monitor of its migrating domain does not answer; "
            "run remora-activate on this host, which loses nothing",
            record.name());
      }
      break;
    case OutgoingPhase::kUnsaved:
      if (!std::exchange(has_logged_monitor_failure_, true)) {
        spdlog::warn(
            "volume {}: writes wait, because libvirt cannot save the status file of its migrating "
            "domain; destroy the destination's instance, and free space in /run/libvirt/qemu",
            record.name());
      }
      break;
    case OutgoingPhase::kQueryPending:
      break;
  }
  if (retry_timer_.is_running()) return false;
  poll_interval_ = std::clamp(poll_interval_ * 5 / 4, kMinPollInterval, kMaxPollInterval);
  schedule_retry(poll_interval_);
  return false;
}

void DomainWriteGate::cancel_preparation(AttachmentId destination_id) {
  Owner& owner = *attachment_.get_owner();
  if (std::exchange(cancelling_epoch_, owner.get_epoch()) == owner.get_epoch()) return;
  spdlog::info(
      "volume {}: the domain writes after its migration has ended; cancelling the "
      "preparation of attachment {:016x}",
      owner.get_record().name(), destination_id);
  owner.get_closer().cancel_handover(
      destination_id, {}, lifetime_.guard([this](const absl::Status& status) {
        cancelling_epoch_ = {};
        schedule_retry(status.ok() ? Duration::zero() : kMaxPollInterval);
      }));
}

void DomainWriteGate::schedule_retry(Duration delay) {
  retry_timer_.start(delay, [this] { attachment_.retry_waiting_writes(); });
}

void DomainWriteGate::fail_delayed_writes() {
  failure_timer_.start(Duration::zero(), [this] { attachment_.fail_waiting_writes(); });
}

// An uncommitted write makes the migration final only if its epoch survives.
void DomainWriteGate::finalize_migration(Callback<void()> done) {
  const Owner* owner = attachment_.get_owner();
  if (owner != nullptr && owner->is_serving() &&
      owner->get_stream().get_commit_point() >
          Sequence(owner->get_effective_record().predecessor().release_sequence())) {
    return done();
  }
  rewrite_block(BlockIndex(0), std::move(done));
}

void DomainWriteGate::rewrite_block(BlockIndex block, Callback<void()> done) {
  attachment_.rewrite_block(
      block, lifetime_.guard([this, block, done = std::move(done)](IoError error) mutable {
        const bool is_last = (block.value() + 1) * kBlockBytes >= attachment_.get_size_bytes();
        error != IoError::kDamaged || is_last ? done() : rewrite_block(block + 1, std::move(done));
      }));
}

}  // namespace remora
