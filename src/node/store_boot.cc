#include "node/store_boot.h"

#include <spdlog/spdlog.h>

#include <filesystem>

#include "base/parallel.h"
#include "metadata/volume_records.h"
#include "node/cluster_id_watcher.h"
#include "node/erase_check.h"
#include "replication/protocol/host_context.h"
#include "replication/record/stored_record.h"

namespace remora {
namespace {

constexpr Duration kFilePollInterval = 500ms;
constexpr Duration kCopyPollInterval = 10ms;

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
    label_writer_.load_label(state_.label);
    is_opening_ = !state_.is_empty;
    if (absl::Status status = check_mount_point(); is_useless && !status.ok()) {
      return fail_boot(status);
    }
    check_cluster_id([this] { start_opening(kRecover); });
  }));
}

void StoreBoot::format_store(Revision watermark_revision) {
  cancel_steps();
  used_mount_point_ = state_.mount_point;
  auto start_format = [this, watermark_revision](const absl::Status& status) {
    if (!status.ok()) return fail_boot(status);
    spdlog::warn("{} is formatted, and its replicas will be replaced", directory_.get_path());
    label_writer_.record_format(watermark_revision, [this] { start_opening(kFormat); });
  };
  check_directory(/*refuses_restored_files=*/false, lifetime_.guard(std::move(start_format)));
}

void StoreBoot::cancel_steps() {
  timer_.cancel();
  lifetime_.reset();
  label_writer_.cancel_writes();
}

void StoreBoot::cancel_boot() {
  cancel_steps();
  directory_.release_store();
}

void StoreBoot::check_directory(bool refuses_restored_files, StatusCallback done) {
  directory_.inspect([mount_point = state_.mount_point, current_id = get_label().store_id,
                      durable_id = label_writer_.get_durable_label().store_id,
                      awaits_files = refuses_restored_files && state_.is_incomplete,
                      done = std::move(done)](
                         const absl::StatusOr<DataDirectory::State>& state) mutable {
    if (!state.ok()) return done(state.status());
    // poll_absent_files() will open the store, which may be intact.
    if (awaits_files && !state->is_incomplete && !state->is_empty) {
      return done(absl::FailedPreconditionError("its absent files have returned"));
    }
    // The last write of the label may have failed.
    const StoreId id = state->label.store_id;
    if (!state->is_empty && id != current_id && id != durable_id) {
      return done(absl::FailedPreconditionError("its directory was exchanged; reload the daemon"));
    }
    done(check_mount_is_present(mount_point, state->mount_point));
  });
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

// While the metadata is frozen, the recovery compares the ids.
void StoreBoot::check_cluster_id(Callback<void()> on_passed) {
  has_cluster_id_ = false;
  if (get_label().cluster_id == 0 ||
      find_last_watermark(context_.previous.record, get_label().store_id) != nullptr ||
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
  read_cluster_ids(context_.key_values, context_.host_name, get_label(),
                   lifetime_.guard(std::move(compare_ids)));
}

void StoreBoot::start_opening(DataDirectory::OpenMode mode) {
  store_ = nullptr;
  metadata_check_.clear_results();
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
  const proto::StoreWatermark* recorded = find_last_watermark(context_.previous.record, id);
  return recorded == nullptr || recorded->path() == other.directory_.get_path();
}

bool StoreBoot::may_hold_store(StoreId id) const {
  if (opened_watermark_.store_id != StoreId()) return opened_watermark_.store_id == id;
  return get_label().store_id == StoreId() || get_label().store_id == id;
}

void StoreBoot::refuse_copy(const StoreBoot& original) {
  cancel_steps();
  fail_boot(absl::FailedPreconditionError("it is a copy of the store in " +
                                          original.directory_.get_path()));
}

void StoreBoot::report_damage(const absl::Status& cause) {
  if (absl::Status status = check_mount_point(); !status.ok()) return fail_boot(status);
  if (metadata_check_.is_watermark_outdated() && context_.key_values.get_status().ok()) {
    return metadata_check_.require_recovery(lifetime_.guard([this, cause](const absl::Status&) {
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

absl::Status StoreBoot::check_volumes_are_listed() const {
  return remora::check_volumes_are_listed(
      {.store = store_ == nullptr ? nullptr : &store_->get_summary(),
       .label = get_label(),
       .previous = context_.previous.record,
       .generation = context_.key_values.get_generation_record(),
       .has_cluster_id = has_cluster_id_,
       .is_outdated = outdated_cause_.has_value(),
       .has_counted_boot = has_counted_boot_,
       .metadata_status = context_.key_values.get_status()});
}

void StoreBoot::check_metadata() {
  if (!metadata_check_.is_check_needed()) return collect_admission_facts();
  const auto handle_result = [this](const absl::Status& status) {
    if (status.ok()) return collect_admission_facts();
    timer_.start(kRetryDelay, [this] { check_metadata(); });
  };
  if (!context_.key_values.get_status().ok()) {
    was_frozen_ = true;
    metadata_check_.clear_results();
    return handle_result(context_.key_values.get_status());
  }
  metadata_check_.check_store(lifetime_.guard(handle_result));
}

void StoreBoot::collect_admission_facts() {
  if (state_.is_empty ||
      find_last_watermark(context_.previous.record, opened_watermark_.store_id) != nullptr) {
    return admit_store(/*has_listed_replica=*/false);
  }
  check_cluster_id([this] {
    std::vector<ReplicaInfo> replicas;
    std::ranges::transform(store_->get_summary().replicas, std::back_inserter(replicas),
                           &StoreSummary::ReplicaEntry::info);
    find_listed_replica(context_.key_values, std::move(replicas),
                        lifetime_.guard([this](const absl::StatusOr<bool>& is_found) {
                          if (is_found.ok()) return admit_store(*is_found);
                          timer_.start(kRetryDelay, [this] { check_metadata(); });
                        }));
  });
}

void StoreBoot::admit_store(bool has_listed_replica) {
  const StoreSummary& store = store_->get_summary();
  const StoreWatermark stored = opened_watermark_;
  switch (decide_store_admission(
      {.stored = stored,
       .label = get_label(),
       .previous = context_.previous.record,
       .is_new = state_.is_empty,
       .has_replicas = !store.replicas.empty(),
       .has_missed_recovery = has_missed_recovery(store, context_.key_values.get_generation()),
       .is_mount_present = check_mount_point().ok(),
       .was_frozen = was_frozen_,
       .has_cluster_id = has_cluster_id_,
       .has_listed_replica = has_listed_replica})) {
    case Admission::kAdmitted:
      return count_boot();
    case Admission::kUnderAbsentMount:
      return fail_boot(check_mount_point());
    case Admission::kLost:
      return report_outdated_store(Outdated::kLost);
    case Admission::kUnverified:
      return report_outdated_store(Outdated::kUnverified);
    case Admission::kRolledBack:
      return report_outdated_store(Outdated::kRolledBack);
    case Admission::kBehindWatermark:
      const proto::StoreWatermark& recorded =
          *find_last_watermark(context_.previous.record, stored.store_id);
      spdlog::warn(
          "{}: store {:016x} (boot {}, log position {}) is behind its watermark (boot {}, log "
          "position {})",
          directory_.get_path(), stored.store_id, stored.boot_count, stored.log_position,
          recorded.boot_count(), recorded.log_position());
      label_writer_.record_rollback(stored.store_id);
      return report_outdated_store(Outdated::kRolledBack);
  }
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
  context_.evidence.begin_boot(store_->get_opened_watermark(), boot_count);
  const auto set_boot_count = [boot_count](Store& store, StatusCallback finish) {
    store.set_boot_count(boot_count, std::move(finish));
  };
  store_->run_task(set_boot_count, lifetime_.guard([this](const absl::Status& status) {
    if (!status.ok() && !absl::IsDataLoss(status)) return fail_boot(status);
    run_in_parallel(
        store_->get_summary().replicas,
        [this](const auto& replica, const auto& finish) { raise_promise(replica.info, finish); },
        [this] { finish_boot(); });
  }));
}

// An undetected rollback may have lowered the promise, which would let a fenced owner write.
void StoreBoot::raise_promise(const ReplicaInfo& replica, Callback<void()> done) {
  auto handle_record = [this, replica, done = std::move(done)](
                           const absl::StatusOr<metadata::VersionedVolume>& volume) mutable {
    if (absl::IsNotFound(volume.status()) || absl::IsDataLoss(volume.status())) return done();
    if (!volume.ok()) {
      context_.loop.start_timer(context_.loop.get_time() + kRetryDelay,
                                lifetime_.guard([this, replica, done = std::move(done)]() mutable {
                                  raise_promise(replica, std::move(done));
                                }));
      return;
    }
    store_->run_task(
        [id = replica.id, volume](Store& store, StatusCallback finish) {
          store.find_replica(id)->raise_promised_epoch(Epoch(volume->record.epoch()));
          // A removed replica keeps the record of the epoch that its writes belong to.
          if (metadata::find_member(volume->record, id) != nullptr)
            store_record(*store.find_replica(id), volume->record, volume->revision);
          finish(absl::OkStatus());
        },
        lifetime_.guard([done = std::move(done)](const absl::Status&) mutable { done(); }));
  };
  metadata::read_volume(context_.key_values, replica.volume_id,
                        lifetime_.guard(std::move(handle_record)));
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
