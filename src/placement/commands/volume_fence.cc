#include "placement/commands/volume_fence.h"

#include "metadata/keys.h"
#include "metadata/unproven_records.h"
#include "placement/commands/owner_removal.h"
#include "placement/commands/ownership_table.h"
#include "placement/commands/predecessor_fence.h"
#include "placement/state/continuation.h"
#include "replication/record/record_changes.h"

namespace remora::placement {
namespace {

constexpr size_t kMaxAttachmentCount = 100'000;  // Of one host.
constexpr Duration kPollInterval = 50ms;
// For a takeover that has superseded the fence's own, and for its lease wait.
constexpr Duration kLaterTakeoverTimeout = 5s;

// Reads the record and takes one step, until the record needs none. So no step has to interpret a
// host's failure.
class VolumeFence : public std::enable_shared_from_this<VolumeFence> {
 public:
  VolumeFence(Context context, Reconciler& reconciler, const Lifetime& lifetime,
              proto::DetachVolumeRequest request, CommandLimits limits,
              ResultCallback<proto::DetachVolumeResponse> done)
      : context_(context),
        reconciler_(reconciler),
        lifetime_(lifetime),
        request_(std::move(request)),
        limits_(std::move(limits)),
        done_(std::move(done)) {}

  void start_fence() {
    read_permitted_volume(context_, request_.name(), limits_, make_record_handler());
  }

 private:
  ResultCallback<VersionedVolume> make_record_handler() {
    return [self = shared_from_this()](const absl::StatusOr<VersionedVolume>& volume) {
      if (!volume.ok()) return self->done_(volume.status());
      self->record_ = volume->record;
      self->take_step();
    };
  }

  void poll_record(const absl::Status& step_status, Duration delay = kPollInterval) {
    if (!step_status.ok()) last_failure_ = step_status;
    context_.loop.start_timer(context_.loop.get_time() + delay,
                              lifetime_.guard([self = shared_from_this()] {
                                self->context_.catalog.read_volume(VolumeId(self->record_.id()),
                                                                   self->make_record_handler());
                              }));
  }

  void take_step() {
    const auto action =
        choose_detach_action(request_, record_, context_.catalog.get_destination(record_));
    if (action.ok() && *action == OwnershipAction::kNone) return finish_fence();
    // A destination may have a guest, or may have been fenced since.
    if (record_.has_missing_proof() &&
        (!action.ok() || !context_.catalog.get_destination(record_).empty()))
      return done_(metadata::check_record_is_proven(record_));
    const absl::Status expiry = limits_.deadline.check();
    const bool has_claim = takeover_deadline_ && !needs_fence_deputy(record_) &&
                           std::ranges::count(record_.unfenced_hosts(), request_.host()) != 0;
    if (has_claim || !action.ok()) {
      if (expiry.ok() || context_.loop.get_time() < takeover_deadline_)
        return poll_record(absl::OkStatus());
      return done_(last_failure_.ok() || !action.ok()
                       ? make_unfenced_error(record_, request_.host())
                       : last_failure_);
    }
    if (!expiry.ok()) return done_(last_failure_.ok() ? expiry : last_failure_);
    if (has_guest(record_)) {
      if (const absl::Status status = limits_.check_permission(record_); !status.ok())
        return done_(status);
    }
    if (*action == OwnershipAction::kCancelPreparation && !was_cancel_refused_)
      return cancel_preparation();
    if (is_host_being_fenced(record_, request_.host()) ||
        (has_guest(record_) && record_.attachment().host() != request_.host()))
      return take_over(/*keeps_destination=*/false);
    if (get_migration_state(record_) != MigrationState::kPrepared) return release_or_take_over();
    // A guest that has begun the switchover has left the source. Only an answer rules that out.
    probe_host(context_, record_.successor().attachment().host(), record_,
               [self = shared_from_this()](const auto& result) {
                 result.ok() ? self->release_or_take_over()
                             : self->take_over(/*keeps_destination=*/true);
               });
  }

  // Unlike a takeover, this does not pause the source's guest.
  void cancel_preparation() {
    call_cancel(context_, record_, limits_.deadline,
                [self = shared_from_this()](const auto& result) {
                  self->was_cancel_refused_ = absl::IsAborted(result.status());
                  if (!result.ok() && !self->was_cancel_refused_)
                    return self->done_(result.status());
                  self->poll_record(result.status(), Duration::zero());
                });
  }

  void release_or_take_over() {
    call_detach(context_, record_, limits_.deadline, kOptionalCallTimeout,
                [self = shared_from_this()](const auto& result) {
                  result.ok() ? self->poll_record(result.status(), Duration::zero())
                              : self->take_over(/*keeps_destination=*/false);
                });
  }

  void take_over(bool keeps_destination) {
    proto::Fence fence;
    if (has_guest(record_) && !record_.has_missing_proof()) fence.add_hosts(request_.host());
    fence.set_keeps_destination(keeps_destination);
    if (!takeover_deadline_)
      done_ = reconciler_.suspend_until_done(VolumeId(record_.id()), std::move(done_));
    take_over_internally(context_, record_, fence, limits_.deadline,
                         [self = shared_from_this()](const absl::Status& status) {
                           self->takeover_deadline_ =
                               self->context_.loop.get_time() + kLaterTakeoverTimeout;
                           self->poll_record(status);
                         });
  }

  // If the fence's internal attachment does not end here, the reconciler ends it.
  void finish_fence() {
    auto reply = [self = shared_from_this()] {
      proto::DetachVolumeResponse response;
      response.set_is_attachment_kept(has_guest(self->record_));
      self->done_(response);
    };
    if (has_guest(record_) && record_.predecessor().attachment().host() == request_.host()) {
      return fence_predecessor(
          context_, record_, limits_.deadline,
          [self = shared_from_this(), reply](const auto& result) {
            if (absl::IsAborted(result.status()) && self->limits_.deadline.check().ok())
              return self->poll_record(result.status());
            result.ok() ? reply() : self->done_(result.status());
          });
    }
    if (!takeover_deadline_) return reply();
    done_ = reread_before(context_, VolumeId(record_.id()), std::move(done_));
    end_internal_attachment(context_, record_, reply);
  }

  Context context_;
  Reconciler& reconciler_;
  const Lifetime& lifetime_;
  const proto::DetachVolumeRequest request_;
  const CommandLimits limits_;
  ResultCallback<proto::DetachVolumeResponse> done_;
  proto::VolumeRecord record_;
  bool was_cancel_refused_ = false;
  std::optional<Instant> takeover_deadline_;  // Set once a takeover was requested.
  absl::Status last_failure_;
};

}  // namespace

void fence_volume(Context context, Reconciler& reconciler, const Lifetime& lifetime,
                  const proto::DetachVolumeRequest& request, const CommandLimits& limits,
                  ResultCallback<proto::DetachVolumeResponse> done) {
  std::make_shared<VolumeFence>(context, reconciler, lifetime, request, limits, std::move(done))
      ->start_fence();
}

void check_host_has_no_guest(Context context, const Lifetime& lifetime, const std::string& host,
                             EmptyCallback done) {
  const auto check_entries = [](const std::vector<KeyValue>& entries, EmptyCallback done) {
    for (const KeyValue& entry : entries) {
      if (entry.value.empty()) continue;  // The host serves only snapshots of the volume.
      const auto attachment = metadata::decode_value<proto::Attachment>(entry);
      if (attachment.ok() && attachment->is_internal()) continue;
      return done(absl::FailedPreconditionError(
          fmt::format("volume {} has been attached to it meanwhile; repeat the command",
                      metadata::get_trailing_name(entry.key))));
    }
    done(proto::Empty());
  };
  context.tokens.await_revocations([context, &lifetime, host, check_entries,
                                    done = std::move(done)](const absl::Status& status) mutable {
    if (!status.ok()) return done(status);
    const std::string prefix = metadata::get_attachment_prefix(host);
    context.store.read_page(prefix, prefix, kMaxAttachmentCount,
                            lifetime.guard(on_success(std::move(done), check_entries)));
  });
}

}  // namespace remora::placement
