#include "placement/commands/snapshot_commands.h"

#include "base/status_macros.h"
#include "metadata/snapshots.h"
#include "metadata/unproven_records.h"
#include "metadata/volume_settings.h"
#include "placement/commands/change_confirmation.h"
#include "placement/commands/clone_transactions.h"
#include "placement/commands/member_refresher.h"
#include "placement/commands/ownership_table.h"
#include "placement/commands/snapshot_creation.h"
#include "placement/commands/space_admission.h"
#include "placement/commands/volume_inspection.h"
#include "placement/commands/volume_update.h"
#include "placement/state/continuation.h"

namespace remora::placement {
namespace {

// A page inspects this many volumes, and skips this many without snapshots.
constexpr size_t kMaxPageVolumeCount = 16;
constexpr int kMaxPageScanCount = 10'000;
constexpr Duration kHostTimeout = 5s;

// The members keep the cut of a deleted snapshot until the record has decided its sequence. That
// needs a later commit, and an owner that is down cannot record one. Returns the highest commit
// point among the first three answers, or zero if the record needs none.
void fetch_commit_point(Context context, const proto::VolumeRecord& record,
                        const proto::Snapshot& snapshot, Callback<void(uint64_t)> done) {
  if (!record.has_attachment() || snapshot.sequence() <= record.snapshots_decided_through())
    return done(0);
  struct State {
    Callback<void(uint64_t)> done;
    uint64_t commit_point = 0;
    int answer_count = 0;
  };
  const auto state = std::make_shared<State>(State{std::move(done)});
  const auto reply = [state] {
    if (state->done) std::exchange(state->done, {})(state->commit_point);
  };
  const auto inspect = [&](const proto::Member& member, const auto& finish) {
    inspect_member(context, VolumeId(record.id()), member, [=](const auto& response) {
      if (response.ok()) {
        state->commit_point = std::max(state->commit_point, response->report().commit_point());
        if (++state->answer_count == kCopyCount) reply();
      }
      finish();
    });
  };
  run_in_parallel(record.members(), inspect, reply);
}

}  // namespace

template <class Result, class Function>
void SnapshotCommands::enqueue_command(std::set<std::string> volumes, int swap_count,
                                       ResultCallback<Result> done, Function start) {
  uint64_t size_bytes = 0;
  for (const std::string& name : volumes) {
    if (const VersionedVolume* volume = context_.catalog.find_volume(name))
      size_bytes += swap_count * volume->record.ByteSizeLong();
  }
  auto run = [start = std::move(start)](Callback<void()> release, ResultCallback<Result> done) {
    start([release = std::move(release),
           done = std::move(done)](absl::StatusOr<Result> result) mutable {
      release();
      done(std::move(result));
    });
  };
  queue_.enqueue_command(std::move(volumes), size_bytes,
                         on_success(std::move(done), std::move(run)));
}

void SnapshotCommands::create_snapshots(const proto::CreateSnapshotsRequest& request,
                                        const CommandLimits& limits, ListCallback done) {
  if (absl::Status status = validate_snapshot_request(request); !status.ok()) return done(status);
  std::set<std::string> volumes;
  for (const proto::SnapshotName& name : request.snapshots()) volumes.insert(name.volume());
  enqueue_command(std::move(volumes), 1, std::move(done), [=, this](ListCallback done) {
    placement::create_snapshots(context_, lifetime_, request, limits, std::move(done));
  });
}

void SnapshotCommands::list_snapshots(const proto::ListSnapshotsRequest& request,
                                      ListCallback done) {
  const auto volumes =
      std::make_shared<std::map<std::string, absl::StatusOr<proto::VolumeStatus>>>();
  proto::SnapshotList list;
  if (request.name().empty()) {
    const auto& index = context_.catalog.get_volumes_by_name();
    int scan_count = 0;
    for (auto entry = index.upper_bound(request.start_after());
         entry != index.end() && list.next_start_after().empty(); ++entry) {
      if (!context_.catalog.find_volume(entry->second)->record.snapshots().empty())
        volumes->try_emplace(entry->first);
      if (++scan_count == kMaxPageScanCount || volumes->size() == kMaxPageVolumeCount)
        list.set_next_start_after(entry->first);
    }
  } else {
    volumes->try_emplace(request.name());
  }
  const auto inspect = [this](auto& entry, const auto& finish) {
    inspect_volume(context_, entry.first, [&entry, finish](auto status) {
      entry.second = std::move(status);
      finish();
    });
  };
  run_in_parallel(*volumes, inspect, [request, volumes, list, done = std::move(done)]() mutable {
    for (const auto& [name, volume] : *volumes) {
      if (absl::IsNotFound(volume.status()) && request.name().empty()) continue;
      if (!volume.ok()) return done(volume.status());
      list.mutable_snapshots()->MergeFrom(volume->snapshots());
    }
    done(std::move(list));
  });
}

// The swap token stays, because the owner may still be resolving a swap of its own.
void SnapshotCommands::change_record(const std::string& name, const CommandLimits& limits,
                                     const Change& change, VolumeCallback done) {
  auto swap = [=, this](const VersionedVolume& volume, VolumeCallback done) {
    proto::VolumeRecord next = volume.record;
    absl::Status status = metadata::check_record_is_proven(next);
    if (status.ok()) status = change(next);
    if (!status.ok()) return done(status);
    if (next.SerializeAsString() == volume.record.SerializeAsString()) return done(volume);
    const bool is_versioned = !metadata::has_same_snapshots(next, volume.record);
    if (is_versioned) next.set_snapshots_version(next.snapshots_version() + 1);
    const auto send_transaction = [=, this](Transaction transaction, VolumeCallback done) {
      context_.tokens.execute_transaction(
          limits.deadline, std::move(transaction),
          [=, this, done = std::move(done)](const auto& /*result*/) mutable {
            change_record(name, limits, change, report_unknown_outcome(std::move(done)));
          });
    };
    auto execute = [=, this, done = std::move(done)](absl::Status base_status) mutable {
      base_status.Update(limits.deadline.check());
      if (!base_status.ok()) return done(base_status);
      make_clone_safe_transaction(context_, lifetime_, volume, &next,
                                  on_success(std::move(done), send_transaction));
    };
    if (!is_versioned) return execute(absl::OkStatus());
    confirm_change(context_, lifetime_, volume, ChangeKind::kSnapshotsBase, std::move(execute));
  };
  read_permitted_volume(context_, name, limits, on_success(std::move(done), swap));
}

SnapshotCommands::VolumeCallback SnapshotCommands::confirm_before(VolumeCallback done) {
  return on_success(std::move(done), [this](const VersionedVolume& volume, VolumeCallback done) {
    confirm_change(context_, lifetime_, volume, ChangeKind::kSnapshots,
                   [volume, done = std::move(done)](const absl::Status& status) mutable {
                     status.ok() ? done(volume) : done(status);
                   });
  });
}

void SnapshotCommands::delete_snapshot(const proto::SnapshotRequest& request,
                                       const CommandLimits& limits, EmptyCallback done) {
  enqueue_command({request.name()}, 2, std::move(done),
                  std::bind_front(&SnapshotCommands::start_deletion, this, request, limits));
}

// Three hosts store the mark before any member drops the snapshot. So no recovery of the metadata
// brings it back as usable.
void SnapshotCommands::start_deletion(const proto::SnapshotRequest& request,
                                      const CommandLimits& limits, EmptyCallback done) {
  const auto marked = std::make_shared<proto::Snapshot>();
  const auto mark = [this, request, marked,
                     id = context_.draw_id()](proto::VolumeRecord& record) -> absl::Status {
    // A concurrent deletion may have freed the name for another snapshot.
    if (marked->id() != 0 && metadata::find_snapshot(record, marked->id()) == nullptr)
      return absl::OkStatus();
    REMORA_ASSIGN_OR_RETURN(*marked, metadata::get_snapshot(record, request.snapshot()));
    REMORA_RETURN_IF_ERROR(metadata::check_snapshot_is_detached(record, *marked));
    if (record.rollback_snapshot_id() == marked->id() ||
        pending_rollbacks_.contains(
            {record.id(), record.attachment().transfer_id(), marked->id()})) {
      return absl::FailedPreconditionError(
          fmt::format("the rollback of volume '{}' to snapshot '{}' has not finished",
                      record.name(), marked->name()));
    }
    if (marked->deletion_id() == 0) marked->set_deletion_id(id);
    marked->clear_dependents_digest();  // The swap is refused if the snapshot has a dependent.
    *metadata::find_mutable_snapshot(record, marked->id()) = *marked;
    return absl::OkStatus();
  };
  auto remove = [this, marked, limits](const VersionedVolume& volume, EmptyCallback done) {
    fetch_commit_point(context_, volume.record, *marked,
                       [=, this, done = std::move(done)](uint64_t commit_point) mutable {
                         remove_snapshot(volume, *marked, commit_point, limits, std::move(done));
                       });
  };
  change_record(request.name(), limits, mark, confirm_before(on_success(std::move(done), remove)));
}

void SnapshotCommands::remove_snapshot(const VersionedVolume& volume,
                                       const proto::Snapshot& snapshot, uint64_t commit_point,
                                       const CommandLimits& limits, EmptyCallback done) {
  const auto remove = [snapshot, commit_point](proto::VolumeRecord& record) {
    const proto::Snapshot* current = metadata::find_snapshot(record, snapshot.id());
    if (current != nullptr && current->deletion_id() != snapshot.deletion_id()) {
      return absl::AbortedError(
          fmt::format("a loss of etcd's data has undone the deletion of snapshot '{}'; repeat it",
                      metadata::format_snapshot_name(record.name(), snapshot.name())));
    }
    metadata::remove_snapshot(record, snapshot.id(), commit_point);
    return absl::OkStatus();
  };
  const auto reply = [](const VersionedVolume&, EmptyCallback done) { done(proto::Empty()); };
  change_record(volume.record.name(), limits, remove,
                confirm_before(on_success(std::move(done), reply)));
}

void SnapshotCommands::attach_snapshot(const proto::SnapshotRequest& request,
                                       const CommandLimits& limits, AttachmentCallback done) {
  const auto add_host = [request](proto::VolumeRecord& record) -> absl::Status {
    REMORA_ASSIGN_OR_RETURN(const auto snapshot,
                            metadata::get_usable_snapshot(record, request.snapshot()));
    if (std::ranges::count(snapshot.attached_hosts(), request.host()) == 0)
      metadata::find_mutable_snapshot(record, snapshot.id())->add_attached_hosts(request.host());
    return absl::OkStatus();
  };
  auto attach = [=, this](const HostView* host, AttachmentCallback done) {
    if (!host->is_up)
      return done(absl::FailedPreconditionError(fmt::format("host '{}' is down", host->name)));
    // No guest of the volume exempts the snapshot's reader.
    if (absl::Status status = check_maintenance(*host, /*record=*/{}, /*is_abort=*/false);
        !status.ok())
      return done(status);
    done = context_.arrivals.track_until_done(host->name, request.name(), limits.deadline,
                                              std::move(done));
    change_record(request.name(), limits, add_host,
                  on_success(std::move(done),
                             std::bind_front(&SnapshotCommands::update_export, this, request)));
  };
  context_.monitor.refresh_host(request.host(), on_success(std::move(done), attach));
}

void SnapshotCommands::detach_snapshot(const proto::SnapshotRequest& request,
                                       const CommandLimits& limits, EmptyCallback done) {
  // A host that has been removed is known for as long as the snapshot lists it.
  const auto is_host_known = std::make_shared<bool>(context_.monitor.is_registered(request.host()));
  const auto remove_host = [request, is_host_known](proto::VolumeRecord& record) -> absl::Status {
    REMORA_ASSIGN_OR_RETURN(const auto snapshot,
                            metadata::get_snapshot(record, request.snapshot()));
    auto& hosts = *metadata::find_mutable_snapshot(record, snapshot.id())->mutable_attached_hosts();
    *is_host_known |= std::ranges::count(hosts, request.host()) != 0;
    if (!*is_host_known) return make_unknown_host_error(request.host());
    hosts.erase(std::remove(hosts.begin(), hosts.end(), request.host()), hosts.end());
    return absl::OkStatus();
  };
  // A host that does not answer closes the export when it next reads the record.
  auto close = [this, request](const VersionedVolume& volume, EmptyCallback done) {
    if (!context_.hosts.get_host(request.host()).is_up) return done(proto::Empty());
    update_export(request, volume,
                  [done = std::move(done)](const auto&) mutable { done(proto::Empty()); });
  };
  change_record(request.name(), limits, remove_host, on_success(std::move(done), close));
}

void SnapshotCommands::update_export(const proto::SnapshotRequest& request,
                                     const VersionedVolume& volume, AttachmentCallback done) {
  proto::HostSnapshotRequest update;
  update.set_volume_id(volume.record.id());
  update.set_snapshot_id(metadata::get_snapshot(volume.record, request.snapshot())->id());
  context_.monitor.call_host(request.host(), rpc::kUpdateSnapshotExport, update, kHostTimeout,
                             std::move(done));
}

void SnapshotCommands::roll_back_volume(const proto::SnapshotRequest& request,
                                        const CommandLimits& limits, ProgressCallback done) {
  auto start = [=, this](const VersionedVolume& volume, ProgressCallback done) {
    const proto::VolumeRecord& record = volume.record;
    const auto snapshot = metadata::get_usable_snapshot(record, request.snapshot());
    if (!snapshot.ok()) return done(snapshot.status());
    proto::VolumeUpdate update;
    update.set_name(record.name());
    update.set_volume_id(record.id());
    update.set_restore_transfer_id(request.transfer_id());
    update.set_rollback_snapshot_id(snapshot->id());
    const std::string host = record.attachment().host();
    // A host that has lost the rollback does not know how much space is left.
    if (request.is_repeated() && record.rollback_snapshot_id() == snapshot->id())
      return poll_rollback(update, host, /*discards_first=*/true, limits, std::move(done));
    proto::VolumeRecord next = record;
    if (absl::Status status = metadata::apply_update(next, update); !status.ok())
      return done(status);
    // A failed rollback's entry has no effect after its detach, and stays until the volume is
    // deleted.
    std::erase_if(pending_rollbacks_, [this](const PendingRollback& other) {
      return context_.catalog.find_volume(VolumeId(other.volume_id)) == nullptr;
    });
    const PendingRollback pending{record.id(), request.transfer_id(), snapshot->id()};
    pending_rollbacks_.insert(pending);
    auto begin = [=, this](const SpaceAdmission& admission, ProgressCallback done) {
      if (admission.is_pending) {
        proto::RollbackProgress progress;
        progress.set_size_bytes(next.size_bytes());
        return done(progress);
      }
      auto poll = [=, this](const proto::VolumeSummary&, ProgressCallback done) {
        pending_rollbacks_.erase(pending);
        poll_rollback(update, host, admission.is_space_scarce, limits, std::move(done));
      };
      update_volume(context_, lifetime_, admission.update, limits,
                    on_success(std::move(done), poll));
    };
    admit_update(context_, record, update, on_success(std::move(done), begin));
  };
  if (request.transfer_id() == 0) return done(absl::InvalidArgumentError("transfer_id is zero"));
  read_permitted_volume(context_, request.name(), limits, on_success(std::move(done), start));
}

void SnapshotCommands::poll_rollback(const proto::VolumeUpdate& update, const std::string& host,
                                     bool discards_first, const CommandLimits& limits,
                                     ProgressCallback done) {
  auto finish = [=, this](const proto::RollbackProgress& progress, ProgressCallback done) {
    if (!progress.is_finished()) return done(progress);
    proto::VolumeUpdate last_update = update;
    last_update.set_finishes_import(true);
    last_update.set_rollback_sequence(progress.end_sequence());
    update_volume(context_, lifetime_, last_update, limits,
                  on_success(std::move(done),
                             [progress](const auto&, ProgressCallback done) { done(progress); }));
  };
  proto::HostRollbackRequest request;
  request.set_volume_id(update.volume_id());
  request.set_transfer_id(update.restore_transfer_id());
  request.set_discards_first(discards_first);
  context_.monitor.call_host(host, rpc::kHostRollBack, request, kHostTimeout,
                             on_success(std::move(done), finish));
}

}  // namespace remora::placement
