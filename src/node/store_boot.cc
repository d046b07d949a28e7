#include "node/store_boot.h"

#include <spdlog/spdlog.h>

#include <filesystem>

#include "metadata/keys.h"
#include "metadata/volume_records.h"
#include "metadata/watermarks.h"
#include "node/cluster_id_watcher.h"
#include "node/erase_check.h"
#include "replication/protocol/host_context.h"
#include "replication/record/stored_record.h"

namespace remora {
namespace {

constexpr Duration kFilePollInterval = 500ms;
constexpr Duration kCopyPollInterval = 10ms;
constexpr size_t kMaxRemovedHostCount = 64;  // In a label.

// A mount below `expected` is an addition, not a loss.
absl::Status check_mount_is_present(const std::string& expected, const std::string& actual) {
  const std::filesystem::path relative = std::filesystem::path(actual).lexically_relative(expected);
  if (!relative.empty() && *relative.begin() == "..") {
    return absl::NotFoundError(fmt::format(
        "expected a file system at mount point {}, found only that of {}", expected, actual));
  }
  return absl::OkStatus();
}

}  // namespace

using enum DataDirectory::OpenMode;
using enum DirectoryEvent;

void StoreBoot::open_store() {
  directory_.inspect(lifetime_.guard([this](absl::StatusOr<DataDirectory::State> state) {
    if (!state.ok()) return fail_boot(state.status());
    // A store under an absent mount was opened before, and is no more trustworthy now.
    const bool is_useless = state->is_empty || state->mount_point == state_.mount_point;
    state_ = *std::move(state);
    directory_.set_label(state_.label);
    is_opening_ = !state_.is_empty;
    if (absl::Status status = check_mount_point(); is_useless && !status.ok()) {
      return fail_boot(status);
    }
    check_cluster_id([this] { start_opening(kRecover); });
  }));
}

void StoreBoot::format_store(Revision watermark_revision) {
  timer_.cancel();
  lifetime_.reset();
  used_mount_point_ = state_.mount_point;
  check_directory(lifetime_.guard([this, watermark_revision](const absl::Status& status) {
    if (!status.ok()) return fail_boot(status);
    spdlog::warn("{} is formatted, and its replicas will be replaced", directory_.get_path());
    has_saved_revision_ = true;
    saved_inputs_.reset();
    DirectoryLabel label = get_label();
    label.watermark_revision = watermark_revision;
    label.generation_id = context_.key_values.get_generation_id();
    // After a recovery, no watermark lists the store, so lost_store_digest does not show its loss.
    label.replacement_revision =
        std::max({label.replacement_revision, watermark_revision,
                  metadata::tag_revision(context_.key_values.get_generation(), 1)});
    // After a failure, formatting may free the space for the next attempt.
    directory_.write_label(
        label, lifetime_.guard([this](const absl::Status&) { start_opening(kFormat); }));
  }));
}

void StoreBoot::cancel_boot() {
  timer_.cancel();
  lifetime_.reset();
  directory_.release_store();
}

void StoreBoot::check_directory(StatusCallback done) {
  directory_.inspect([opened = state_, label = get_label(), done = std::move(done)](
                         const absl::StatusOr<DataDirectory::State>& state) mutable {
    if (!state.ok()) return done(state.status());
    // The last write of the label may have failed.
    const StoreId id = state->label.store_id;
    if (!state->is_empty && id != label.store_id && id != opened.label.store_id) {
      return done(absl::FailedPreconditionError("its directory was exchanged; reload the daemon"));
    }
    done(check_mount_is_present(opened.mount_point, state->mount_point));
  });
}

StoreBoot::LabelInputs StoreBoot::get_label_inputs(uint64_t cluster_id) const {
  return {context_.key_values.get_generation(),
          cluster_id,
          context_.host_count,
          store_->get_summary().replicas.size(),
          store_->get_summary().deleted_count,
          context_.lost_store_digest,
          context_.removed_hosts.size()};
}

// A loss of etcd would erase the only other evidence that the host has had another store.
void StoreBoot::record_store_loss(DirectoryLabel& label, Revision watermark_revision) const {
  if (context_.lost_store_digest != 0 && context_.lost_store_digest != label.lost_store_digest) {
    label.lost_store_digest = context_.lost_store_digest;
    label.replacement_revision = watermark_revision;
  }
  // A recovery has deleted the watermark that listed the predecessor of a new store, if any.
  const uint64_t generation = metadata::get_generation(watermark_revision);
  if (label.watermark_revision == 0 && generation != 0) {
    label.replacement_revision =
        std::max(label.replacement_revision, metadata::tag_revision(generation, 1));
  }
}

bool StoreBoot::is_label_outdated(uint64_t cluster_id) const {
  return saved_inputs_ != get_label_inputs(cluster_id);
}

void StoreBoot::save_label(Revision watermark_revision, uint64_t cluster_id) {
  if (!is_label_outdated(cluster_id) && !needs_another_save_) return;
  renew_label(watermark_revision, cluster_id, [](const absl::Status&) {});
}

void StoreBoot::renew_label(Revision watermark_revision, uint64_t cluster_id, StatusCallback done) {
  saved_inputs_ = get_label_inputs(cluster_id);
  DirectoryLabel label = get_label();
  label.store_id = store_->get_summary().watermark.store_id;
  label.rolled_back_store_id = StoreId();
  if (label.cluster_id == 0) label.cluster_id = cluster_id;
  if (context_.host_count != 0) label.host_count = context_.host_count;
  record_store_loss(label, watermark_revision);
  RemovedHosts& removed_hosts = label.removed_hosts;
  removed_hosts.insert(context_.removed_hosts.begin(), context_.removed_hosts.end());
  while (removed_hosts.size() > kMaxRemovedHostCount) removed_hosts.erase(removed_hosts.begin());
  needs_another_save_ = has_missed_recovery();
  if (!needs_another_save_) {
    has_saved_revision_ = true;
    label.watermark_revision = watermark_revision;
    label.generation_id = context_.key_values.get_generation_id();
  }
  if (label == state_.label && label == get_label()) return done(absl::OkStatus());
  auto finish = [this, label, done = std::move(done)](const absl::Status& status) mutable {
    if (status.ok()) {
      state_.label = label;
    } else {
      spdlog::warn("cannot save the watermark's revision: {}", std::string(status.message()));
      needs_another_save_ = true;
    }
    done(absl::IsResourceExhausted(status) ? absl::OkStatus() : status);
  };
  directory_.write_label(label, lifetime_.guard(std::move(finish)));
}

absl::Status StoreBoot::check_mount_point() const {
  if (!used_mount_point_.empty()) {
    return check_mount_is_present(used_mount_point_, state_.mount_point);
  }
  for (const proto::HostWatermark::Directory& recorded : context_.previous.record.directories()) {
    if (recorded.path() != directory_.get_path()) continue;
    return check_mount_is_present(recorded.mount_point(), state_.mount_point);
  }
  return absl::OkStatus();
}

// Store ids are random, so a result proves that the store has served in this cluster.
const proto::StoreWatermark* StoreBoot::find_last_watermark(StoreId id) const {
  const proto::StoreWatermark* entry = metadata::find_store(context_.previous.record, id.value());
  if (entry == nullptr) entry = metadata::find_lost_store(context_.previous.record, id.value());
  return entry != nullptr && entry->boot_count() != 0 ? entry : nullptr;
}

// While the metadata is frozen, the recovery compares the ids.
void StoreBoot::check_cluster_id(Callback<void()> on_passed) {
  has_cluster_id_ = false;
  if (get_label().cluster_id == 0 || find_last_watermark(get_label().store_id) != nullptr ||
      !context_.key_values.get_status().ok()) {
    return on_passed();
  }
  auto compare_ids =
      [this, on_passed = std::move(on_passed)](const absl::StatusOr<KeyValue>& entry) mutable {
        if (!entry.ok()) {
          return timer_.start(kRetryDelay, [this, on_passed = std::move(on_passed)]() mutable {
            check_cluster_id(std::move(on_passed));
          });
        }
        const auto identity = metadata::decode_value<proto::ClusterIdentity>(*entry);
        if (!identity.ok() || identity->ids().empty()) return on_passed();
        has_cluster_id_ = std::ranges::count(identity->ids(), get_label().cluster_id) != 0;
        if (has_cluster_id_) return on_passed();
        fail_boot(absl::FailedPreconditionError(
            fmt::format("the store belongs to cluster {:016x}, not to cluster {:016x}; check which "
                        "directory is mounted",
                        get_label().cluster_id, identity->ids(0))));
      };
  read_cluster_ids(context_.key_values, get_label(), lifetime_.guard(std::move(compare_ids)));
}

void StoreBoot::start_opening(DataDirectory::OpenMode mode) {
  store_ = nullptr;
  checked_replicas_.clear();
  directory_.open_store(mode, lifetime_.guard([this, mode](const absl::Status& status) {
    is_opening_ = false;
    if (mode == kRecover && absl::IsDataLoss(status)) return report_damage(status);
    if (!status.ok()) return fail_boot(status);
    opened_watermark_ = directory_.get_summary().watermark;
    check_copies(mode);
  }));
}

// At most one directory continues with a store id, so that a copy neither counts a boot nor has the
// id declared lost.
void StoreBoot::check_copies(DataDirectory::OpenMode mode) {
  const auto get_progress = [](const StoreBoot& boot) {
    return std::pair(boot.opened_watermark_.boot_count, boot.opened_watermark_.log_position);
  };
  std::vector<StoreBoot*> outdated_copies;
  for (StoreBoot* other : context_.boots) {
    if (mode == kRecover && may_open_original(*other)) {
      return timer_.start(kCopyPollInterval, [this, mode] { check_copies(mode); });
    }
    if (other == this || other->opened_watermark_.store_id != opened_watermark_.store_id) continue;
    const bool has_continued = other->store_ != nullptr;
    if (get_progress(*other) >= get_progress(*this)) {
      if (has_continued || get_progress(*other) > get_progress(*this)) return refuse_copy(*other);
    } else if (other->has_counted_boot_) {
      return refuse_copy(*other);
    } else {
      outdated_copies.push_back(other);
    }
  }
  store_ = &directory_;
  for (StoreBoot* copy : outdated_copies) copy->refuse_copy(*this);
  mode == kFormat ? count_boot() : check_metadata();
}

// A store waits for another directory only if it has moved, or if its last place is unknown.
bool StoreBoot::may_open_original(const StoreBoot& other) const {
  const StoreId id = opened_watermark_.store_id;
  if (state_.is_empty || !other.is_opening_ || !other.may_hold_store(id)) return false;
  const proto::StoreWatermark* recorded = find_last_watermark(id);
  return recorded == nullptr || recorded->path() == other.directory_.get_path();
}

bool StoreBoot::may_hold_store(StoreId id) const {
  if (opened_watermark_.store_id != StoreId()) return opened_watermark_.store_id == id;
  return get_label().store_id == StoreId() || get_label().store_id == id;
}

void StoreBoot::refuse_copy(const StoreBoot& original) {
  timer_.cancel();
  lifetime_.reset();
  fail_boot(absl::FailedPreconditionError("it is a copy of the store in " +
                                          original.directory_.get_path()));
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

// A recovery that finds no trace of an earlier one repeats its number, but not its id.
bool StoreBoot::is_from_other_generation() const {
  const DirectoryLabel& label = get_label();
  return label.store_id != StoreId() &&
         metadata::get_generation(label.watermark_revision) ==
             context_.key_values.get_generation() &&
         label.generation_id != context_.key_values.get_generation_id();
}

// A recovery deletes the watermarks, so the revision of an earlier generation shows nothing.
bool StoreBoot::is_watermark_outdated() const {
  const Revision revision = get_label().watermark_revision;
  return !has_saved_revision_ &&
         (revision > context_.previous.revision || is_from_other_generation()) &&
         metadata::get_generation(revision) >= context_.key_values.get_generation();
}

// Only the key of a later generation passes.
void StoreBoot::require_recovery(StatusCallback done) {
  const Revision revision = get_label().watermark_revision;
  context_.key_values.require_revision(
      {metadata::kGenerationKey},
      is_from_other_generation() ? metadata::tag_revision(metadata::get_generation(revision) + 1, 1)
                                 : revision,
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

// A format takes a volume that etcd lacks for deleted. That holds only for a store of this cluster
// whose volumes this generation has listed.
absl::Status StoreBoot::check_volumes_are_listed() const {
  const auto make_error = [](std::string_view cause) {
    return absl::FailedPreconditionError(
        fmt::format("{}, so etcd may not list its volumes", cause));
  };
  const DirectoryLabel& label = get_label();
  const uint64_t generation = context_.key_values.get_generation();
  const StoreId id = store_ == nullptr ? label.store_id : store_->get_summary().watermark.store_id;
  const proto::StoreWatermark* recorded = find_last_watermark(id);
  bool is_listed = metadata::get_generation(label.watermark_revision) == generation;
  bool is_own = recorded != nullptr || (has_cluster_id_ && label.store_id == id);
  if (store_ == nullptr) {
    if (label.watermark_revision == 0) return make_error("it has not served from this directory");
  } else if (store_->get_summary().replicas.empty() || (outdated_cause_ && is_discarded())) {
    return absl::OkStatus();
  } else if (has_counted_boot_ || recorded != nullptr) {
    is_own = true;
    // A recovery may have seen a later state of a rolled-back store.
    is_listed = !has_missed_recovery() ||
                (recorded != nullptr && recorded->listed_generation() == generation);
  }
  if (!is_listed) return make_error("the last `remora metadata recover` has not seen it");
  if (!is_own) return make_error("nothing shows that it belongs to this cluster");
  return context_.key_values.get_status();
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

// A crash has preceded the format of a store that was corrupt, for example.
bool StoreBoot::is_discarded() const {
  return std::ranges::count(context_.previous.record.discarded_store_ids(),
                            store_->get_summary().watermark.store_id.value()) != 0;
}

void StoreBoot::check_watermark() {
  if (state_.is_empty) return count_boot();
  const StoreWatermark stored = opened_watermark_;
  const proto::HostWatermark& previous = context_.previous.record;
  const proto::StoreWatermark* recorded = find_last_watermark(stored.store_id);
  if (recorded == nullptr) return check_cluster_id([this] { check_unlisted_store(); });
  if (stored.boot_count > previous.boot_count()) return count_boot();  // etcd has lost data.
  const bool is_lost = metadata::find_store(previous, stored.store_id.value()) == nullptr;
  if (absl::Status status = check_mount_point(); is_lost && !status.ok()) return fail_boot(status);
  if (stored.boot_count >= recorded->boot_count() &&
      stored.log_position >= recorded->log_position()) {
    if (!is_lost || was_frozen_) return count_boot();
    return report_outdated_store(is_discarded() ? Outdated::kRolledBack : Outdated::kLost);
  }
  spdlog::warn(
      "{}: store {:016x} (boot {}, log position {}) is behind its watermark (boot {}, log "
      "position {})",
      directory_.get_path(), stored.store_id, stored.boot_count, stored.log_position,
      recorded->boot_count(), recorded->log_position());
  // A loss of etcd would erase the only other evidence.
  DirectoryLabel label = get_label();
  label.rolled_back_store_id = stored.store_id;
  directory_.write_label(label, [](const absl::Status& status) {
    if (!status.ok()) spdlog::warn("cannot record the rollback: {}", std::string(status.message()));
  });
  report_outdated_store(Outdated::kRolledBack);
}

// The store serves only if etcd has lost its watermark, and it is known to belong to this cluster.
void StoreBoot::check_unlisted_store() {
  const StoreWatermark stored = opened_watermark_;
  const proto::HostWatermark& previous = context_.previous.record;
  if (get_label().rolled_back_store_id == stored.store_id) {
    if (absl::Status status = check_mount_point(); !status.ok()) return fail_boot(status);
    return report_outdated_store(Outdated::kRolledBack);
  }
  if (!was_frozen_ && stored.boot_count <= previous.boot_count() &&
      metadata::find_store(previous, stored.store_id.value()) == nullptr) {
    if (absl::Status status = check_mount_point(); !status.ok()) return fail_boot(status);
    return report_outdated_store(is_discarded() ? Outdated::kRolledBack : Outdated::kUnverified);
  }
  const auto& entries = store_->get_summary().replicas;
  if (entries.empty() || (has_cluster_id_ && get_label().store_id == stored.store_id) ||
      (was_frozen_ && !has_missed_recovery())) {
    return count_boot();
  }
  std::vector<ReplicaInfo> replicas;
  std::ranges::transform(entries, std::back_inserter(replicas), &StoreSummary::ReplicaEntry::info);
  find_listed_replica(context_.key_values, std::move(replicas),
                      lifetime_.guard([this](const absl::StatusOr<bool>& is_found) {
                        if (!is_found.ok()) {
                          return timer_.start(kRetryDelay, [this] { check_metadata(); });
                        }
                        *is_found ? count_boot() : report_outdated_store(Outdated::kUnverified);
                      }));
}

void StoreBoot::report_outdated_store(Outdated cause) {
  static constexpr std::array kDescriptions{"was declared lost", "was rolled back",
                                            "has no watermark in etcd"};
  outdated_cause_ = cause;
  opened_watermark_ = store_->get_summary().watermark;
  on_event_(
      kFoundOutdated,
      absl::DataLossError(fmt::format(
          "the store {0}. It is formatted once other copies of its volumes "
          "answer. If there are none, run `remora host readmit-store {1} {2}{3}",
          kDescriptions.at(static_cast<size_t>(cause)), context_.host_name, directory_.get_path(),
          cause == Outdated::kLost ? "`" : " --force`, which may lose acknowledged writes")));
}

void StoreBoot::count_boot() {
  outdated_cause_.reset();
  has_counted_boot_ = true;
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
          // A removed replica keeps the record of the epoch that its writes belong to.
          if (metadata::find_member(volume->record, id) != nullptr)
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
    return report_outdated_store(Outdated::kLost);
  }
  on_event_(kCheckPassed, absl::OkStatus());
}

void StoreBoot::fail_boot(const absl::Status& failure) {
  store_ = nullptr;
  is_opening_ = has_counted_boot_ = false;
  opened_watermark_ = {};
  on_event_(
      absl::IsNotFound(failure) || absl::IsResourceExhausted(failure) ? kMountAbsent : kOpenFailed,
      failure);
}

}  // namespace remora
