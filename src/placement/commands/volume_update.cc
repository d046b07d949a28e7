#include "placement/commands/volume_update.h"

#include <memory>

#include "base/status_macros.h"
#include "metadata/snapshots.h"
#include "metadata/unproven_records.h"
#include "metadata/volume_settings.h"
#include "placement/commands/attachment_commands.h"
#include "placement/commands/change_confirmation.h"
#include "placement/commands/space_admission.h"
#include "placement/commands/volume_listing.h"
#include "rpc/unknown_outcome.h"

namespace remora::placement {
namespace {

constexpr Duration kOwnerTimeout = 15s;
// A migration or an internal attachment can change the owner between the read and the request.
constexpr int kMaxAttemptCount = 8;

absl::Status make_conflict_error() { return absl::AbortedError("its record keeps changing"); }

// Reads the record and sends the update until the record shows it, so that an attempt with an
// unknown outcome needs no special case.
class VolumeUpdater : public std::enable_shared_from_this<VolumeUpdater> {
 public:
  VolumeUpdater(Context context, const Lifetime& lifetime, proto::VolumeUpdate update,
                CommandLimits limits, ResultCallback<proto::VolumeSummary> done)
      : context_(context),
        limits_(std::move(limits)),
        lifetime_(lifetime),
        update_(std::move(update)),
        done_(std::move(done)),
        needs_new_limits_version_(metadata::is_versioned_update(update_)) {}

  // The read also makes a prepared destination reload the record.
  void read_record() {
    read_current_volume(context_, update_.name(), [self = shared_from_this()](const auto& volume) {
      if (volume.ok()) return self->handle_record(*volume);
      self->done_(self->attempt_count_ == 0 ? volume.status()
                                            : rpc::annotate_unknown_outcome(volume.status()));
    });
  }

 private:
  void handle_record(const VersionedVolume& volume) {
    proto::VolumeRecord next = volume.record;
    absl::Status status = check_volume_id(next, update_.volume_id());
    status.Update(metadata::check_record_is_proven(next));
    if (attempt_count_ == 0) initial_limits_version_ = next.limits_version();
    if (next.limits_version() != initial_limits_version_) needs_new_limits_version_ = false;
    if (status.ok()) status = metadata::apply_update(next, update_);
    if (status.ok() && next.size_bytes() > volume.record.size_bytes())
      status = reserve_growth(next);
    if (!status.ok()) return done_(status);
    if (!is_admitted_) return admit_space(volume);
    // The owner may not have learned the outcome of an earlier command's swap yet.
    const bool needs_owner =
        !has_owner_confirmed_ && get_ownership_state(next) == OwnershipState::kGuestOwner;
    if (!needs_new_limits_version_ && !needs_owner &&
        next.SerializeAsString() == volume.record.SerializeAsString()) {
      return confirm_change(context_, lifetime_, volume, ChangeKind::kSettings,
                            [self = shared_from_this(),
                             summary = summarize_volume(next)](const absl::Status& result) {
                              result.ok() ? self->done_(summary) : self->done_(result);
                            });
    }
    if (++attempt_count_ > kMaxAttemptCount || !limits_.deadline.check().ok()) {
      last_failure_.Update(limits_.deadline.check());
      return done_(absl::AbortedError(fmt::format("volume '{}' has not been changed yet: {}",
                                                  next.name(), format_status(last_failure_))));
    }
    if (status = limits_.check_permission(volume.record); !status.ok()) return done_(status);
    if (next.has_attachment()) return call_owner(next);
    if (metadata::is_versioned_update(update_))
      next.set_limits_version(volume.record.limits_version() + 1);
    // The internal attachment that follows passes the record to the replicas. The swap token stays,
    // because the last owner may still be resolving its detach.
    next.set_needs_repair(next.opened_epoch() != 0);
    context_.tokens.execute_transaction(
        limits_.deadline, metadata::make_volume_transaction(volume, &next),
        [self = shared_from_this()](const auto& result) {
          self->handle_attempt(result.ok() && !result->is_applied ? make_conflict_error()
                                                                  : result.status());
        });
  }

  void admit_space(const VersionedVolume& volume) {
    admit_update(context_, volume.record, update_,
                 [self = shared_from_this(), volume](absl::StatusOr<SpaceAdmission> admission) {
                   if (!admission.ok()) return self->done_(admission.status());
                   if (admission->is_pending) {
                     const absl::Status status = self->limits_.deadline.check();
                     return status.ok() ? self->read_record() : self->done_(status);
                   }
                   self->update_ = std::move(admission->update);
                   self->space_hold_ = std::move(admission->hold);
                   self->is_admitted_ = true;
                   self->handle_record(volume);
                 });
  }

  // A snapshot since the last attempt makes the same size need more.
  absl::Status reserve_growth(const proto::VolumeRecord& next) {
    const uint64_t needed_bytes = metadata::compute_reserved_bytes(next);
    if (needed_bytes <= reserved_bytes_) return absl::OkStatus();
    REMORA_ASSIGN_OR_RETURN(hold_, context_.overcommit.reserve_growth(next));
    reserved_bytes_ = needed_bytes;
    return absl::OkStatus();
  }

  void call_owner(const proto::VolumeRecord& record) {
    proto::HostUpdateRequest request;
    request.set_volume_id(record.id());
    *request.mutable_update() = update_;
    *request.mutable_deadline() =
        context_.monitor.convert_deadline(record.attachment().host(), limits_.deadline);
    request.set_observed_limits_version(record.limits_version());
    request.set_max_reserved_bytes(reserved_bytes_);
    call_with_token(context_, record.attachment().host(), rpc::kHostUpdateVolume, request,
                    limits_.deadline, kOwnerTimeout,
                    [self = shared_from_this()](const auto& result) {
                      self->has_owner_confirmed_ = result.ok();
                      self->handle_attempt(result.status());
                    });
  }

  void handle_attempt(const absl::Status& status) {
    if (status.ok()) {
      needs_new_limits_version_ = false;
      // An owner of version 0.5.0 ignores these two.
      update_.clear_stream_id();
      update_.clear_reserved_copy_bytes();
    }
    last_failure_ = status.ok() ? make_conflict_error() : status;
    read_record();
  }

  Context context_;
  const CommandLimits limits_;
  const Lifetime& lifetime_;
  proto::VolumeUpdate update_;
  ResultCallback<proto::VolumeSummary> done_;
  // Even if the limits stay the same: only a new version stops an earlier command's delayed
  // request.
  bool needs_new_limits_version_;
  uint64_t initial_limits_version_ = 0;
  bool has_owner_confirmed_ = false;
  int attempt_count_ = 0;
  absl::Status last_failure_;
  // The command of a rollback has admitted it.
  bool is_admitted_ = update_.rollback_snapshot_id() != 0;
  GrowthAccount::Hold space_hold_;
  OvercommitLimit::Hold hold_;
  uint64_t reserved_bytes_ = 0;  // Of the largest record that the limit has admitted.
};

}  // namespace

void update_volume(Context context, const Lifetime& lifetime, const proto::VolumeUpdate& update,
                   const CommandLimits& limits, ResultCallback<proto::VolumeSummary> done) {
  std::make_shared<VolumeUpdater>(context, lifetime, update, limits, std::move(done))
      ->read_record();
}

}  // namespace remora::placement
