#include "placement/commands/snapshot_creation.h"

#include "base/status_macros.h"
#include "metadata/names.h"
#include "metadata/snapshots.h"
#include "metadata/unproven_records.h"
#include "placement/commands/change_confirmation.h"
#include "placement/commands/ownership_calls.h"
#include "placement/commands/ownership_table.h"
#include "placement/health/volume_health.h"
#include "placement/state/continuation.h"

namespace remora::placement {
namespace {

constexpr Duration kCutTimeout = 5s;
constexpr Duration kMaxRetryDelay = 20ms;
// Each failed cut doubles the timeout. A hold also delays a migration, whose pause is 50 ms.
constexpr uint32_t kFirstHoldTimeoutMs = 10;
constexpr uint32_t kMaxHoldTimeoutMs = 40;

// After a snapshot, overwrites and discards free no space.
absl::Status check_space(Context context, const proto::VolumeRecord& record) {
  for (const proto::Member& member : record.members()) {
    const HostView& host = context.hosts.get_host(member.host());
    const StoreView* store = host.find_store(member);
    if (member.role() == proto::ROLE_FULL && host.can_serve(member) && store != nullptr &&
        (store->is_nearly_full || store->is_file_system_full)) {
      return absl::ResourceExhaustedError(fmt::format(
          "the store of volume '{}' on host '{}' is nearly full; delete snapshots or add capacity",
          record.name(), member.host()));
    }
  }
  return absl::OkStatus();
}

// Repeats its attempt until the records show the snapshots, so that an attempt with an unknown
// outcome needs no special case.
class SnapshotCreation : public std::enable_shared_from_this<SnapshotCreation> {
 public:
  SnapshotCreation(Context context, const Lifetime& lifetime,
                   const proto::CreateSnapshotsRequest& request, CommandLimits limits,
                   ResultCallback<proto::SnapshotList> done)
      : context_(context),
        lifetime_(lifetime),
        limits_(std::move(limits)),
        request_id_(request.request_id()),
        done_(std::move(done)) {
    for (const proto::SnapshotName& name : request.snapshots()) parts_.push_back({name});
  }

  void start_attempt() {
    run_for_parts(
        [this](Part& part, StatusCallback done) {
          read_current_volume(context_, part.name.volume(), store_volume(part, std::move(done)));
        },
        &SnapshotCreation::prove_records);
  }

 private:
  struct Part {
    proto::SnapshotName name;
    VersionedVolume volume{};
    proto::StreamCut cut{};
    // The `snapshots_version` before a transaction that etcd may have applied.
    std::optional<uint64_t> base_version{};
    absl::StatusOr<OvercommitLimit::Hold> hold{};
  };

  const proto::Snapshot* find_created_snapshot(const Part& part) const {
    const auto& snapshots = part.volume.record.snapshots();
    const auto snapshot = std::ranges::find(snapshots, request_id_, &proto::Snapshot::request_id);
    return snapshot == snapshots.end() ? nullptr : &*snapshot;
  }

  static ResultCallback<VersionedVolume> store_volume(Part& part, StatusCallback done) {
    return [&part, done = std::move(done)](const absl::StatusOr<VersionedVolume>& volume) mutable {
      if (volume.ok()) part.volume = *volume;
      done(volume.status());
    };
  }

  // A failure of any part ends the command.
  template <class Function>
  void run_for_parts(Function start, void (SnapshotCreation::*next_step)()) {
    const auto result = std::make_shared<absl::Status>();
    const auto start_part = [&](Part& part, const auto& finish) {
      start(part, [result, finish](const absl::Status& status) {
        result->Update(status);
        finish();
      });
    };
    run_in_parallel(parts_, start_part, [self = shared_from_this(), result, next_step] {
      if (result->ok()) return (self.get()->*next_step)();
      self->done_(self->has_sent_transaction_ ? rpc::annotate_unknown_outcome(*result) : *result);
    });
  }

  absl::Status check_part(const Part& part) const {
    const proto::VolumeRecord& record = part.volume.record;
    if (part.base_version && part.base_version != record.snapshots_version()) {
      return rpc::annotate_unknown_outcome(absl::AbortedError(
          fmt::format("another command has changed the snapshots of volume '{}'", record.name())));
    }
    REMORA_RETURN_IF_ERROR(limits_.check_permission(record));
    REMORA_RETURN_IF_ERROR(check_volume_id(record, part.name.volume_id()));
    REMORA_RETURN_IF_ERROR(metadata::check_record_is_proven(record));
    REMORA_RETURN_IF_ERROR(metadata::check_snapshot_addition(record, part.name.name()));
    if (part.name.transfer_id() == 0
            ? record.is_importing()
            : part.name.transfer_id() != record.attachment().transfer_id()) {
      return absl::FailedPreconditionError(fmt::format(
          "an import, restore or rollback of volume '{}' has not finished", record.name()));
    }
    // A receive has its own admission, and must not be refused after its copy.
    return part.name.transfer_id() != 0 ? absl::OkStatus() : check_space(context_, record);
  }

  void prove_records() {
    const bool is_dry_run = request_id_ == 0;
    if (!is_dry_run && std::ranges::all_of(parts_, [this](const Part& part) {
          return find_created_snapshot(part) != nullptr;
        })) {
      return confirm_snapshots();
    }
    for (Part& part : parts_) {
      if (absl::Status status = check_part(part); !status.ok()) return done_(status);
      proto::VolumeRecord next = part.volume.record;
      next.add_snapshots()->set_size_bytes(next.size_bytes());
      part.hold = context_.overcommit.reserve_growth(next);
      if (!part.hold.ok()) return done_(part.hold.status());
    }
    const absl::Status status = metadata::check_cluster_snapshot_count(
        context_.catalog.get_snapshot_count(), static_cast<int>(parts_.size()));
    if (!status.ok()) return done_(status);
    if (is_dry_run) return done_(proto::SnapshotList());
    run_for_parts(
        [this](Part& part, StatusCallback done) {
          confirm_change(context_, lifetime_, part.volume, ChangeKind::kSnapshotsBase,
                         std::move(done));
        },
        &SnapshotCreation::cut_streams);
  }

  void cut_streams() {
    proto::CutStreamsRequest request;
    for (Part& part : parts_) {
      const proto::VolumeRecord& record = part.volume.record;
      // A detached volume ends there for as long as it has this epoch.
      part.cut.set_epoch(record.epoch());
      part.cut.set_sequence(record.last_end());
      if (!record.has_attachment()) continue;
      proto::CutStreamsRequest::Stream& stream = *request.add_streams();
      stream.set_volume_id(record.id());
      stream.set_host(metadata::get_owner(record).host());
    }
    if (request.streams().empty()) return add_snapshots();
    request.set_volume_id(request.streams(0).volume_id());
    request.set_hold_timeout_ms(hold_timeout_ms_);
    context_.monitor.call_host(request.streams(0).host(), rpc::kCutStreams, request, kCutTimeout,
                               std::bind_front(&SnapshotCreation::handle_cuts, shared_from_this()));
  }

  void handle_cuts(const absl::StatusOr<proto::CutStreamsResponse>& response) {
    if (!response.ok()) {
      hold_timeout_ms_ = std::min(2 * hold_timeout_ms_, kMaxHoldTimeoutMs);
      return retry_attempt(response.status());
    }
    int index = 0;
    for (Part& part : parts_) {
      if (!part.volume.record.has_attachment()) continue;
      if (index == response->cuts_size())
        return done_(absl::InternalError(fmt::format("the host returned only {} cuts", index)));
      part.cut = response->cuts(index++);
    }
    add_snapshots();
  }

  // The transaction requires the records that preceded the cuts, so sizes and owners are unchanged.
  void add_snapshots() {
    Transaction transaction;
    const int64_t unix_time_us = context_.loop.get_wall_time().time_since_epoch() / 1us;
    for (Part& part : parts_) {
      proto::VolumeRecord next = part.volume.record;
      proto::Snapshot snapshot;
      snapshot.set_id(context_.draw_id());
      snapshot.set_request_id(request_id_);
      snapshot.set_name(part.name.name());
      snapshot.set_sequence(part.cut.sequence());
      snapshot.set_size_bytes(next.size_bytes());
      snapshot.set_content_id(part.name.content_id() != 0 ? part.name.content_id() : snapshot.id());
      snapshot.set_unix_time_us(unix_time_us);
      const absl::Status status = metadata::add_snapshot(next, snapshot, part.cut.epoch());
      if (!status.ok()) return retry_attempt(status);
      next.set_snapshots_version(next.snapshots_version() + 1);
      Transaction swap = metadata::make_volume_transaction(part.volume, &next);
      std::ranges::move(swap.conditions, std::back_inserter(transaction.conditions));
      std::ranges::move(swap.puts, std::back_inserter(transaction.puts));
    }
    has_sent_transaction_ = true;
    context_.tokens.execute_transaction(
        limits_.deadline, std::move(transaction), [self = shared_from_this()](const auto& result) {
          if (result.ok() && !result->is_applied)
            return self->retry_attempt(absl::AbortedError("a volume's record keeps changing"));
          for (Part& part : self->parts_)
            part.base_version = part.volume.record.snapshots_version();
          if (result.ok() || self->limits_.deadline.check().ok()) return self->start_attempt();
          self->done_(rpc::annotate_unknown_outcome(result.status()));
        });
  }

  void retry_attempt(const absl::Status& cause) {
    const Instant time = context_.loop.get_time() + 1ms +
                         Duration(context_.loop.draw_random() % kMaxRetryDelay.count());
    if (time >= limits_.deadline.get_time())
      return done_(absl::AbortedError("no snapshot was created: " + std::string(cause.message())));
    context_.loop.start_timer(
        time, lifetime_.guard([self = shared_from_this()] { self->start_attempt(); }));
  }

  void confirm_snapshots() {
    run_for_parts(
        [this](Part& part, StatusCallback done) {
          confirm_change(context_, lifetime_, part.volume, ChangeKind::kSnapshots, std::move(done));
        },
        &SnapshotCreation::send_result);
  }

  void send_result() {
    proto::SnapshotList list;
    for (const Part& part : parts_) {
      proto::SnapshotStatus& status = *list.add_snapshots() =
          describe_snapshot(part.volume.record, *find_created_snapshot(part));
      status.set_retained_bytes(0);
    }
    done_(std::move(list));
  }

  Context context_;
  const Lifetime& lifetime_;
  const CommandLimits limits_;
  const uint64_t request_id_;
  ResultCallback<proto::SnapshotList> done_;
  std::vector<Part> parts_;
  uint32_t hold_timeout_ms_ = kFirstHoldTimeoutMs;
  bool has_sent_transaction_ = false;
};

}  // namespace

absl::Status validate_snapshot_request(const proto::CreateSnapshotsRequest& request) {
  if (request.snapshots().empty() || request.snapshots_size() > metadata::kMaxSnapshotGroupSize) {
    return absl::InvalidArgumentError(fmt::format("expected 1 to {} snapshots, found {}",
                                                  metadata::kMaxSnapshotGroupSize,
                                                  request.snapshots_size()));
  }
  std::set<std::string> volumes;
  for (const proto::SnapshotName& name : request.snapshots()) {
    if (request.request_id() == 0 && name.transfer_id() == 0)
      return absl::InvalidArgumentError("request_id and transfer_id are zero");
    REMORA_RETURN_IF_ERROR(metadata::validate_volume_name(name.volume()));
    REMORA_RETURN_IF_ERROR(metadata::validate_snapshot_name(name.name()));
    if (!volumes.insert(name.volume()).second)
      return absl::InvalidArgumentError(fmt::format("volume '{}' is named twice", name.volume()));
  }
  return absl::OkStatus();
}

void create_snapshots(Context context, const Lifetime& lifetime,
                      const proto::CreateSnapshotsRequest& request, const CommandLimits& limits,
                      ResultCallback<proto::SnapshotList> done) {
  std::make_shared<SnapshotCreation>(context, lifetime, request, limits, std::move(done))
      ->start_attempt();
}

}  // namespace remora::placement
