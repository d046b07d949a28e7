#include "node/store_boot.h"

#include <spdlog/spdlog.h>

#include <filesystem>

#include "metadata/keys.h"
#include "metadata/volume_records.h"
#include "metadata/watermarks.h"
#include "replication/protocol/host_context.h"
#include "replication/protocol/stored_record.h"

namespace remora {
namespace {

constexpr Duration kFilePollInterval = 500ms;

}  // namespace

using enum DataDirectory::OpenMode;
using enum DirectoryEvent;

void StoreBoot::open_store() {
  directory_.inspect(lifetime_.guard([this](absl::StatusOr<DataDirectory::State> state) {
    if (!state.ok()) return fail_boot(state.status());
    // A store under an absent mount was opened before, and is no more trustworthy now.
    const bool is_useless = state->is_empty || state->mount_point == state_.mount_point;
    state_ = *std::move(state);
    if (absl::Status status = check_mount_point(); is_useless && !status.ok()) {
      return fail_boot(status);
    }
    start_opening(kRecover);
  }));
}

void StoreBoot::format_store(Revision watermark_revision) {
  timer_.cancel();
  lifetime_.reset();
  spdlog::warn("{} is formatted, and its replicas will be replaced", directory_.get_path());
  has_saved_revision_ = true;
  saved_counts_.reset();
  // After a failure, formatting may free the space for the next attempt.
  directory_.write_watermark_revision(
      watermark_revision, lifetime_.guard([this](const absl::Status&) { start_opening(kFormat); }));
}

void StoreBoot::save_watermark_revision(Revision revision) {
  const std::array<uint64_t, 3> counts{metadata::get_generation(revision),
                                       store_->get_summary().replicas.size(),
                                       store_->get_summary().deleted_count};
  if (saved_counts_ == counts || has_missed_recovery()) return;
  has_saved_revision_ = true;
  saved_counts_ = counts;
  directory_.write_watermark_revision(revision, lifetime_.guard([this](const absl::Status& status) {
    if (status.ok()) return;
    spdlog::warn("cannot save the watermark's revision: {}", std::string(status.message()));
    saved_counts_.reset();
  }));
}

absl::Status StoreBoot::check_mount_point() const {
  for (const proto::HostWatermark::Directory& recorded : context_.previous.record.directories()) {
    if (recorded.path() != directory_.get_path()) continue;
    // A mount below the recorded one is an addition, not a loss.
    const std::filesystem::path relative =
        std::filesystem::path(state_.mount_point).lexically_relative(recorded.mount_point());
    if (!relative.empty() && *relative.begin() == "..") {
      return absl::NotFoundError(
          fmt::format("expected a file system at mount point {}, found only that of {}",
                      recorded.mount_point(), state_.mount_point));
    }
  }
  return absl::OkStatus();
}

void StoreBoot::start_opening(DataDirectory::OpenMode mode) {
  store_ = nullptr;
  checked_replicas_.clear();
  directory_.open_store(mode, lifetime_.guard([this, mode](const absl::Status& status) {
    if (mode == kRecover && absl::IsDataLoss(status)) return report_damage(status);
    if (!status.ok()) return fail_boot(status);
    store_ = &directory_;
    mode == kFormat ? count_boot() : check_metadata();
  }));
}

void StoreBoot::report_damage(const absl::Status& cause) {
  if (absl::Status status = check_mount_point(); !status.ok()) return fail_boot(status);
  if (is_watermark_outdated() && context_.key_values.get_status().ok()) {
    return require_recovery(lifetime_.guard([this, cause](const absl::Status&) {
      timer_.start(kRetryDelay, [this, cause] { report_damage(cause); });
    }));
  }
  if (state_.is_incomplete) poll_absent_files();
  on_event_(kFoundDamaged,
            absl::DataLossError(fmt::format(
                "the store is damaged ({}). It is formatted once other copies of its volumes "
                "answer, or by `remora host discard-store {} {}`",
                std::string(cause.message()), context_.host_name, directory_.get_path())));
}

void StoreBoot::poll_absent_files() {
  timer_.start(kFilePollInterval, [this] {
    directory_.inspect(lifetime_.guard([this](const absl::StatusOr<DataDirectory::State>& state) {
      // Files whose size still changes are being copied.
      const bool is_restored =
          state.ok() && !state->is_incomplete && !state->is_empty &&
          std::exchange(state_.file_bytes, state->file_bytes) == state->file_bytes;
      is_restored ? on_event_(kFilesRestored, absl::OkStatus()) : poll_absent_files();
    }));
  });
}

// A recovery deletes the watermarks, so the revision of an earlier generation shows nothing.
bool StoreBoot::is_watermark_outdated() const {
  return !has_saved_revision_ && state_.watermark_revision > context_.previous.revision &&
         metadata::get_generation(state_.watermark_revision) >=
             context_.key_values.get_generation();
}

// The generation key is older than every watermark of its generation, so only a later one passes.
void StoreBoot::require_recovery(StatusCallback done) {
  context_.key_values.require_revision(
      {metadata::kGenerationKey}, state_.watermark_revision,
      fmt::format("the host's watermark, which {} has recorded", directory_.get_path()),
      std::move(done));
}

// A recovery raises the promise of each replica that it sees, and a boot that of each listed one.
bool StoreBoot::has_missed_recovery() const {
  return std::ranges::any_of(store_->get_summary().replicas, [this](const auto& replica) {
    const uint64_t generation = context_.key_values.get_generation();
    return metadata::get_generation(replica.promised_epoch) < generation &&
           metadata::get_generation(decode_label(replica.label).revision()) < generation;
  });
}

absl::Status StoreBoot::check_volumes_are_listed() const {
  if (store_ != nullptr) {
    // A recovery may have seen a later state of a rolled-back store.
    if (is_rolled_back_ || !has_missed_recovery()) return absl::OkStatus();
  } else if (state_.watermark_revision == 0) {
    return absl::FailedPreconditionError(
        "it has not served from this directory, so etcd may not list its volumes");
  } else if (metadata::get_generation(state_.watermark_revision) ==
             context_.key_values.get_generation()) {
    return context_.key_values.get_status();
  }
  return absl::FailedPreconditionError(
      "the last `remora metadata recover` has not seen it, so etcd may not list its volumes");
}

// The record is at least as new as a replica's copy, or else the last deletion is. A replica that
// version 0.1.0 stored has no copy, and proves only that one of the two keys exists.
void StoreBoot::check_metadata() {
  const auto& replicas = store_->get_summary().replicas;
  const std::optional<DeletedReplica> marker = store_->get_summary().newest_deletion;
  if (replicas.empty() && !marker && !is_watermark_outdated()) return check_watermark();
  if (!context_.key_values.get_status().ok()) {
    was_frozen_ = true;
    checked_replicas_.clear();
    return timer_.start(kRetryDelay, [this] { check_metadata(); });
  }
  check_status_ = absl::OkStatus();
  const auto add_check = [this] {
    ++unchecked_count_;
    return lifetime_.guard([this](const absl::Status& status) {
      check_status_.Update(status);
      if (--unchecked_count_ > 0) return;
      if (check_status_.ok()) return check_watermark();
      timer_.start(kRetryDelay, [this] { check_metadata(); });
    });
  };
  auto finish_submission = add_check();
  for (const auto& replica : replicas) {
    if (checked_replicas_.contains(replica.info.id)) continue;
    const VolumeId volume = replica.info.volume_id;
    const proto::VersionedRecord copy = decode_label(replica.label);
    const uint64_t generation = metadata::get_generation(replica.promised_epoch);
    context_.key_values.require_revision(
        {metadata::get_volume_key(volume), metadata::kLastDeletionKey},
        std::max(copy.revision(), metadata::tag_revision(generation, 1)),
        fmt::format("volume '{}' ({:016x}), which the store in {} has", copy.record().name(),
                    volume, directory_.get_path()),
        lifetime_.guard(
            [this, id = replica.info.id, finish = add_check()](const absl::Status& status) mutable {
              if (status.ok()) checked_replicas_.insert(id);
              finish(status);
            }));
  }
  if (marker) check_deletion(*marker, add_check());
  if (is_watermark_outdated()) require_recovery(add_check());
  finish_submission(absl::OkStatus());
}

// A tombstone is written together with the record or its deletion, except by a recovery, which
// writes the generation key afterwards.
void StoreBoot::check_deletion(const DeletedReplica& marker, StatusCallback done) {
  auto check_record = [this, marker,
                       done = std::move(done)](const absl::StatusOr<KeyValue>& generation) mutable {
    if (!generation.ok() || generation->revision >= marker.revision) {
      return done(generation.status());
    }
    context_.key_values.require_revision(
        {metadata::get_volume_key(marker.volume_id), metadata::kLastDeletionKey}, marker.revision,
        fmt::format("volume {:016x}, whose replica the store in {} has deleted", marker.volume_id,
                    directory_.get_path()),
        std::move(done));
  };
  context_.key_values.read(metadata::kGenerationKey, lifetime_.guard(std::move(check_record)));
}

void StoreBoot::check_watermark() {
  const StoreWatermark stored = store_->get_summary().watermark;
  const proto::HostWatermark& previous = context_.previous.record;
  // The store is new, or etcd has lost the watermark.
  if (state_.is_empty || was_frozen_ || stored.boot_count > previous.boot_count()) {
    return count_boot();
  }
  const proto::StoreWatermark* recorded = metadata::find_store(previous, stored.store_id.value());
  if (recorded == nullptr) {
    if (absl::Status status = check_mount_point(); !status.ok()) return fail_boot(status);
    // A crash has preceded the format of a store that was corrupt, for example.
    return report_outdated_store(
        std::ranges::count(previous.discarded_store_ids(), stored.store_id.value()) != 0);
  }
  if (stored.boot_count >= recorded->boot_count() &&
      stored.log_position >= recorded->log_position()) {
    return count_boot();
  }
  spdlog::warn(
      "{}: store {:016x} (boot {}, log position {}) is behind its watermark (boot {}, log "
      "position {})",
      directory_.get_path(), stored.store_id, stored.boot_count, stored.log_position,
      recorded->boot_count(), recorded->log_position());
  report_outdated_store(/*is_rolled_back=*/true);
}

void StoreBoot::report_outdated_store(bool is_rolled_back) {
  is_rolled_back_ = is_rolled_back;
  on_event_(kFoundOutdated,
            absl::DataLossError(
                fmt::format("the store {0}. It is formatted once other copies of its volumes "
                            "answer. If there are none, run `remora host readmit-store {1} {2}`",
                            is_rolled_back ? "was rolled back" : "was declared lost",
                            context_.host_name, directory_.get_path())));
}

void StoreBoot::count_boot() {
  const uint64_t boot_count =
      std::max(store_->get_summary().watermark.boot_count, context_.previous.record.boot_count()) +
      1;
  const auto set_boot_count = [boot_count](Store& store, StatusCallback finish) {
    store.set_boot_count(boot_count, std::move(finish));
  };
  store_->run_task(set_boot_count, lifetime_.guard([this](const absl::Status& status) {
    if (!status.ok() && !absl::IsDataLoss(status)) return fail_boot(status);
    const auto& replicas = store_->get_summary().replicas;
    if (replicas.empty()) return finish_boot();
    unraised_count_ = replicas.size();
    for (const auto& replica : replicas) raise_promise(replica.info);
  }));
}

// An undetected rollback may have lowered the promise, which would let a fenced owner write.
void StoreBoot::raise_promise(const ReplicaInfo& replica) {
  auto count_replica = lifetime_.guard([this](const absl::Status&) {
    if (--unraised_count_ == 0) finish_boot();
  });
  auto handle_record = [=, this](const absl::StatusOr<metadata::VersionedVolume>& volume) mutable {
    if (absl::IsNotFound(volume.status()) || absl::IsDataLoss(volume.status()))
      return count_replica(volume.status());
    if (!volume.ok()) {
      retried_replicas_.push_back(replica);
      return timer_.start(kRetryDelay, [this] {
        for (const auto& retried : std::exchange(retried_replicas_, {})) raise_promise(retried);
      });
    }
    store_->run_task(
        [id = replica.id, volume](Store& store, StatusCallback finish) {
          store.find_replica(id)->raise_promised_epoch(Epoch(volume->record.epoch()));
          store_record(*store.find_replica(id), volume->record, volume->revision);
          finish(absl::OkStatus());
        },
        count_replica);
  };
  metadata::read_volume(context_.key_values, replica.volume_id, lifetime_.guard(handle_record));
}

void StoreBoot::finish_boot() {
  // Checked last, because the loss may have been declared during any earlier step.
  if (context_.lost_ids.contains(store_->get_summary().watermark.store_id)) {
    return report_outdated_store(/*is_rolled_back=*/false);
  }
  on_event_(kCheckPassed, absl::OkStatus());
}

void StoreBoot::fail_boot(const absl::Status& failure) {
  store_ = nullptr;
  on_event_(
      absl::IsNotFound(failure) || absl::IsResourceExhausted(failure) ? kMountAbsent : kOpenFailed,
      failure);
}

}  // namespace remora
