#include "node/store_boot.h"

#include <spdlog/spdlog.h>

#include <filesystem>

#include "metadata/keys.h"
#include "metadata/volume_records.h"
#include "metadata/watermarks.h"
#include "node/erase_check.h"
#include "replication/protocol/host_context.h"
#include "replication/protocol/stored_record.h"

namespace remora {
namespace {

// A recovery of the metadata deletes the watermarks, without which no other copy counts. An erase
// check gives the hosts this long to write them again.
constexpr Duration kWatermarkRewriteTimeout = 15s;

}  // namespace

using enum DataDirectory::OpenMode;

void StoreBoot::open_store(ResultCallback<Store*> done) {
  done_ = std::move(done);
  directory_.inspect(lifetime_.guard([this](absl::StatusOr<DataDirectory::State> state) {
    if (!state.ok()) return finish_boot(state.status());
    // A store under an absent mount was opened before, and is no more trustworthy now.
    const bool is_useless = state->is_empty || state->mount_point == state_.mount_point;
    state_ = *std::move(state);
    if (absl::Status status = check_mount_point(); is_useless && !status.ok()) {
      return finish_boot(status);
    }
    state_.is_empty ? create_store() : start_opening(kRecover);
  }));
}

void StoreBoot::format_store(ResultCallback<Store*> done) {
  done_ = std::move(done);
  start_opening(kFormat);
}

absl::Status StoreBoot::check_mount_point() const {
  for (const proto::HostWatermark::Directory& recorded : context_.recorded.directories()) {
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

// Version 0.1.0 takes all but one of a host's stores for lost. Its takeovers then do not wait for
// their members, although those may have the only copy of a write that a rollback has removed.
void StoreBoot::create_store() {
  // A recovery of the metadata needs the store, and cannot run with version 0.1.0.
  if (context_.directory_count == 1 || !context_.key_values.get_status().ok()) {
    return start_opening(kRecover);
  }
  if (!context_.hosts.is_loaded()) return timer_.start(kRetryDelay, [this] { create_store(); });
  for (const auto& [name, host] : context_.hosts.get_hosts()) {
    if (host.protocol_version() != 0 || name == context_.host_name) continue;
    return finish_boot(absl::FailedPreconditionError(
        fmt::format("data_directory lists {} directories, but host {} runs version 0.1.0, which "
                    "supports one per host. Upgrade or remove that host, and restart this one",
                    context_.directory_count, name)));
  }
  start_opening(kRecover);
}

void StoreBoot::start_opening(DataDirectory::OpenMode mode) {
  store_ = nullptr;
  is_damaged_ = false;
  directory_.open_store(mode, lifetime_.guard([this, mode](absl::StatusOr<Store*> store) {
    if (mode == kRecover && absl::IsDataLoss(store.status())) return report_damage(store.status());
    if (!store.ok()) return finish_boot(store.status());
    store_ = *store;
    mode == kFormat || state_.is_empty ? count_boot() : check_metadata();
  }));
}

void StoreBoot::report_damage(const absl::Status& cause) {
  if (absl::Status status = check_mount_point(); !status.ok()) return finish_boot(status);
  is_damaged_ = true;
  finish_boot(absl::DataLossError(
      fmt::format("the store is damaged ({}). It is formatted once each of its volumes has a copy "
                  "on another host that answers. To discard it sooner, empty the data directory",
                  std::string(cause.message()))));
}

// The record is at least as new as a replica's copy, or else the last deletion is. A replica of
// version 0.1.0 has no copy, and proves only that one of the two keys exists.
void StoreBoot::check_metadata() {
  const std::vector<Replica*> replicas = store_->get_replicas();
  if (replicas.empty()) return check_watermark();
  was_frozen_ |= !context_.key_values.get_status().ok();
  if (!context_.key_values.get_status().ok())
    return timer_.start(kRetryDelay, [this] { check_metadata(); });
  unchecked_count_ = replicas.size();
  check_status_ = absl::OkStatus();
  has_missed_recovery_ = true;
  for (const Replica* replica : replicas) {
    const VolumeId volume = replica->get_info().volume_id;
    const proto::VersionedRecord copy = load_record(*replica);
    const uint64_t generation = metadata::get_generation(replica->get_promised_epoch());
    const Revision revision = std::max(copy.revision(), metadata::tag_revision(generation, 1));
    has_missed_recovery_ &=
        metadata::get_generation(revision) < context_.key_values.get_generation();
    context_.key_values.require_revision(
        {metadata::get_volume_key(volume), metadata::kLastDeletionKey}, revision,
        fmt::format("volume '{}' ({:016x}), which the store in {} has", copy.record().name(),
                    volume, directory_.get_path()),
        lifetime_.guard([this](const absl::Status& status) {
          check_status_.Update(status);
          if (--unchecked_count_ > 0) return;
          if (check_status_.ok()) return check_watermark();
          timer_.start(kRetryDelay, [this] { check_metadata(); });
        }));
  }
}

void StoreBoot::check_watermark() {
  const StoreWatermark stored = store_->get_watermark();
  // etcd was restored from a backup, or an operator has deleted the key to readmit the store.
  if (was_frozen_ || stored.boot_count > context_.recorded.boot_count()) return count_boot();
  const proto::StoreWatermark* recorded =
      metadata::find_store(context_.recorded, stored.store_id.value());
  if (recorded == nullptr) {
    if (absl::Status status = check_mount_point(); !status.ok()) return finish_boot(status);
    spdlog::warn("{}: store {:016x} is not in the host's watermark", directory_.get_path(),
                 stored.store_id);
    // A corrupt store cannot record that a recovery has seen it.
    const bool is_discarded =
        std::ranges::count(context_.recorded.discarded_store_ids(), stored.store_id.value()) != 0;
    if (has_missed_recovery_ && !is_discarded) {
      return refuse_erasure(
          "`remora metadata recover` has not seen it and must be repeated to find its volumes");
    }
    // A store that was replaced may be intact, so it is worth more than one that was rolled back.
    return erase_store(2);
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
  erase_store(1);
}

void StoreBoot::erase_store(int required_copy_count) {
  const bool waits_for_watermarks =
      absent_watermark_count_ * kRetryDelay < kWatermarkRewriteTimeout;
  check_replicas_are_redundant(
      context_.key_values, context_.host_name, list_replicas(*store_),
      {.full_copy_count = required_copy_count},
      make_watermark_probe(context_.key_values, waits_for_watermarks),
      lifetime_.guard([=, this](const absl::Status& check) {
        if (check.ok()) {
          spdlog::warn("{}: the store starts empty, and its replicas will be replaced",
                       directory_.get_path());
          start_opening(kFormat);
        } else if (absl::IsFailedPrecondition(check)) {
          refuse_erasure(std::string(check.message()));
        } else if (absl::IsDataLoss(check)) {
          finish_boot(check);
        } else {
          if (absl::IsNotFound(check)) ++absent_watermark_count_;
          timer_.start(kRetryDelay, [=, this] { erase_store(required_copy_count); });
        }
      }));
}

void StoreBoot::refuse_erasure(std::string_view reason) {
  finish_boot(absl::FailedPreconditionError(fmt::format(
      "etcd lists this store as lost or rolled back, but {}, so it is not erased. To use it as it "
      "is, delete the key {}, and the same key of each host that reports this, before you start "
      "any of them. To discard it, empty the data directory",
      reason, metadata::get_watermark_key(context_.host_name))));
}

void StoreBoot::count_boot() {
  const uint64_t boot_count =
      std::max(store_->get_watermark().boot_count, context_.recorded.boot_count()) + 1;
  store_->set_boot_count(boot_count, lifetime_.guard([this](const absl::Status& status) {
    if (!status.ok() && !absl::IsDataLoss(status)) return finish_boot(status);
    const std::vector<Replica*> replicas = store_->get_replicas();
    if (replicas.empty()) return finish_boot(store_);
    unraised_count_ = replicas.size();
    for (const Replica* replica : replicas) raise_promise(replica->get_info().id);
  }));
}

// An undetected rollback may have lowered the promise, which would let a fenced owner write.
void StoreBoot::raise_promise(ReplicaId id) {
  metadata::read_volume(
      context_.key_values, store_->find_replica(id)->get_info().volume_id,
      lifetime_.guard([this, id](absl::StatusOr<metadata::VersionedVolume> volume) {
        if (volume.ok()) {
          store_->find_replica(id)->raise_promised_epoch(Epoch(volume->record.epoch()));
          store_record(*store_->find_replica(id), volume->record, volume->revision);
        } else if (!absl::IsNotFound(volume.status()) && !absl::IsDataLoss(volume.status())) {
          retried_replicas_.push_back(id);
          return timer_.start(kRetryDelay, [this] {
            for (const ReplicaId retried : std::exchange(retried_replicas_, {}))
              raise_promise(retried);
          });
        }
        if (--unraised_count_ == 0) finish_boot(store_);
      }));
}

void StoreBoot::finish_boot(absl::StatusOr<Store*> result) {
  if (!result.ok()) store_ = nullptr;
  std::exchange(done_, {})(std::move(result));
}

}  // namespace remora
