#include "placement/commands/dependents_writer.h"

#include "metadata/unproven_records.h"
#include "placement/commands/change_confirmation.h"
#include "placement/state/continuation.h"

namespace remora::placement {
namespace {

// Lets a clone's hosts store it first, and merges the updates of consecutive commands.
constexpr Duration kCheckDelay = 100ms;
constexpr Duration kUpdateRetryDelay = 5s;
constexpr Duration kWatchPollInterval = 1ms;
constexpr int kMaxBackgroundUpdateCount = 8;

}  // namespace

void DependentsWriter::start() {
  for (const auto& [name, id] : context_.catalog.get_volumes_by_name()) {
    if (metadata::has_dependents(context_.catalog.find_volume(id)->record) ||
        has_outdated_digests(id)) {
      enqueue_update(id);
    }
  }
}

bool DependentsWriter::has_outdated_digests(VolumeId volume) const {
  const VersionedVolume* cached = context_.catalog.find_volume(volume);
  return cached != nullptr &&
         !context_.catalog.get_dependents().has_current_digests(cached->record);
}

void DependentsWriter::schedule_check(VolumeId volume) {
  if (!has_outdated_digests(volume)) return;
  changed_ids_.insert(volume);
  if (check_timer_.is_running()) return;
  check_timer_.start(kCheckDelay, [this] {
    for (const VolumeId id : std::exchange(changed_ids_, {})) {
      if (has_outdated_digests(id)) enqueue_update(id);
    }
  });
}

void DependentsWriter::enqueue_update(VolumeId volume) {
  if (queued_ids_.insert(volume).second) queue_.push_back(volume);
  start_queued_updates();
}

void DependentsWriter::start_queued_updates() {
  while (!queue_.empty() && background_update_count_ < kMaxBackgroundUpdateCount) {
    const VolumeId volume = queue_.front();
    queue_.pop_front();
    ++background_update_count_;
    store_dependents(volume, 0, [this, volume](const absl::Status& /*status*/) {
      --background_update_count_;
      queued_ids_.erase(volume);
      if (!failed_ids_.contains(volume)) schedule_check(volume);
      start_queued_updates();
    });
  }
}

void DependentsWriter::store_dependents(VolumeId volume, Revision revision, StatusCallback done) {
  const auto [entry, is_idle] = next_requests_.try_emplace(volume);
  entry->second.revision = std::max(entry->second.revision, revision);
  entry->second.waiters.push_back(std::move(done));
  if (is_idle) start_update(volume);
}

void DependentsWriter::start_update(VolumeId volume) {
  Requests requests = std::exchange(next_requests_.at(volume), {});
  auto finish = [this, volume,
                 waiters = std::move(requests.waiters)](const absl::Status& status) mutable {
    if (!status.ok() && !absl::IsNotFound(status)) failed_ids_.insert(volume);
    if (!failed_ids_.empty() && !retry_timer_.is_running()) {
      retry_timer_.start(kUpdateRetryDelay, [this] {
        for (const VolumeId id : std::exchange(failed_ids_, {})) enqueue_update(id);
      });
    }
    for (StatusCallback& done : waiters) done(status);
    if (!next_requests_.at(volume).waiters.empty()) return start_update(volume);
    next_requests_.erase(volume);
  };
  read_record(volume, requests.revision, CommandDeadline(context_.loop), std::move(finish));
}

void DependentsWriter::read_record(VolumeId volume, Revision revision, CommandDeadline deadline,
                                   StatusCallback done) {
  auto write = [=, this](const VersionedVolume& current, StatusCallback done) {
    write_digests(current, revision, deadline, std::move(done));
  };
  context_.catalog.read_volume(volume, on_success(std::move(done), write));
}

// The swap token stays, as in every change to the snapshots.
void DependentsWriter::write_digests(const VersionedVolume& volume, Revision revision,
                                     CommandDeadline deadline, StatusCallback done) {
  absl::Status status = metadata::check_record_is_proven(volume.record);
  status.Update(deadline.check());
  if (!status.ok()) return done(status);
  // A catalog that is older than the record may lack a dependent that its digest includes.
  if (context_.catalog.get_watched_revision() < std::max(revision, volume.revision)) {
    context_.loop.start_timer(context_.loop.get_time() + kWatchPollInterval,
                              lifetime_.guard([=, this, done = std::move(done)]() mutable {
                                write_digests(volume, revision, deadline, std::move(done));
                              }));
    return;
  }
  if (context_.catalog.get_dependents().has_current_digests(volume.record))
    return confirm_change(context_, lifetime_, volume, ChangeKind::kSnapshots, std::move(done));
  proto::VolumeRecord next = volume.record;
  context_.catalog.get_dependents().update_digests(next);
  next.set_snapshots_version(next.snapshots_version() + 1);
  auto swap = [=, this, done = std::move(done)](const absl::Status& base_status) mutable {
    if (!base_status.ok()) return done(base_status);
    context_.tokens.execute_transaction(
        deadline, metadata::make_volume_transaction(volume, &next),
        on_success(std::move(done), [=, this](const auto& result, StatusCallback done) {
          if (!result.is_applied)
            return read_record(VolumeId(next.id()), revision, deadline, std::move(done));
          context_.catalog.merge_volume({next, result.revision});
          confirm_change(context_, lifetime_, {next, result.revision}, ChangeKind::kSnapshots,
                         std::move(done));
        }));
  };
  confirm_change(context_, lifetime_, volume, ChangeKind::kSnapshotsBase, std::move(swap));
}

}  // namespace remora::placement
