#include "node/store_set.h"

#include <spdlog/spdlog.h>

#include "base/parallel.h"
#include "metadata/keys.h"
#include "metadata/watermarks.h"

namespace remora {
namespace {

using enum DirectoryEvent;
using enum DirectoryState;
using Kind = DefectiveStore::Kind;

// After this, the other copies may no longer be what the decision to format a store relied on.
constexpr Duration kDiscardTimeout = 5s;
constexpr Duration kRefreshInterval = 1s;

template <class Message, class Predicate>
void erase_messages(google::protobuf::RepeatedPtrField<Message>& messages, Predicate predicate) {
  messages.erase(std::remove_if(messages.begin(), messages.end(), predicate), messages.end());
}

template <class Slots>
auto* find_slot(Slots& slots, const std::string& path) {
  const auto slot = std::ranges::find(slots, path, &StoreSlot::get_path);
  return slot == slots.end() ? nullptr : &*slot;
}

proto::StoreReport make_open_report(const StoreSummary& store) {
  const StoreUsage usage = store.usage;
  proto::StoreReport report;
  report.set_failure(std::string(store.health.message()));
  report.set_capacity_bytes(usage.capacity_bytes);
  report.set_live_bytes(usage.live_bytes);
  report.set_retained_bytes(usage.retained_bytes);
  report.set_available_bytes(usage.available_bytes);
  report.set_is_file_system_full(usage.is_file_system_full);
  report.set_is_limited_by_map(usage.is_limited_by_map);
  report.set_is_unresponsive(store.is_unresponsive);
  report.set_is_copy_blocked(!usage.has_space_for_copies());
  return report;
}

proto::StoreReport make_missing_report(std::string failure) {
  proto::StoreReport report;
  report.set_failure(std::move(failure));
  report.set_is_missing(true);
  return report;
}

}  // namespace

StoreSet::StoreSet(EventLoop& loop, metadata::GenerationGuard& key_values, std::string host_name,
                   std::span<DataDirectory* const> directories, Callback<void()> on_change,
                   std::span<StoreWatermark> acknowledged_watermarks,
                   std::span<RestartProof> restart_proofs)
    : evidence_(restart_proofs),
      context_{.loop = loop,
               .key_values = key_values,
               .evidence = evidence_,
               .host_name = std::move(host_name)},
      on_change_(std::move(on_change)),
      acknowledged_watermarks_(acknowledged_watermarks),
      writer_(loop, key_values, context_.host_name,
              std::bind_front(&StoreSet::make_watermark, this),
              std::bind_front(&StoreSet::save_labels, this)),
      cluster_(loop, key_values, [this] { update_labels(); }) {
  Listener& listener = *this;
  for (DataDirectory* directory : directories) slots_.emplace_back(context_, *directory, listener);
}

void StoreSet::start(bool has_guests, StatusCallback done) {
  has_guests_ = has_guests;
  schedule_refresh();
  on_started_ = std::move(done);
  writer_.count_boot([this](absl::StatusOr<metadata::Versioned<proto::HostWatermark>> previous) {
    previous.ok() ? open_stores(*std::move(previous)) : on_started_(previous.status());
  });
}

void StoreSet::open_stores(metadata::Versioned<proto::HostWatermark> previous) {
  context_.previous = std::move(previous);
  watermark_ = context_.previous.record;
  watermark_.set_boot_count(watermark_.boot_count() + 1);
  evidence_.collect_proofs(watermark_, acknowledged_watermarks_);
  for (proto::StoreWatermark& store : *watermark_.mutable_stores()) {
    store.set_is_final(false);
    stores_.emplace(store.store_id(), nullptr);
  }
  for (StoreSlot& slot : slots_) slot.apply_event(kBootCounted);
  if (context_.previous.record.boot_count() > 0) std::exchange(on_started_, {})(absl::OkStatus());
}

void StoreSet::handle_slot_change(const StoreSlot& slot) {
  if (slot.is_open()) record_store(slot);
  // An absent watermark readmits every store, also after a crash, so it stays absent until all are
  // known. And an error of configuration leaves it as it is.
  if (on_started_ && has_slot_in_transition()) return;
  if (on_started_ && std::ranges::any_of(slots_, &StoreSlot::is_waiting_for_space)) return;
  // After a recovery, an absent mount or an unreadable directory may hold a member's store, whose
  // id only its label has.
  const bool may_have_members =
      !context_.key_values.get_status().ok() || context_.key_values.get_generation() != 0;
  const auto has_unidentified_slot = [&](DirectoryState state) {
    return may_have_members && std::ranges::any_of(slots_, [&](const StoreSlot& candidate) {
             return candidate.get_state() == state && candidate.get_label().store_id == StoreId();
           });
  };
  if (on_started_ && has_unidentified_slot(kUnmounted)) return;
  if (on_started_ && !check_configuration().ok()) return on_started_(check_configuration());
  if (on_started_ && has_unidentified_slot(kUnusable)) return;
  if (on_started_) record_unopened_stores();
  publish_stores([this] {
    if (on_started_) std::exchange(on_started_, {})(absl::OkStatus());
  });
}

void StoreSet::record_store(const StoreSlot& slot) {
  const StoreWatermark stored = slot.get_watermark();
  StoreHandle& store = *slot.get_store();
  StoreContinuity continuity{evidence_.get_intact_since(stored)};
  if (!acknowledged_watermarks_.empty()) {
    const auto position = std::ranges::find(slots_, slot.get_path(), &StoreSlot::get_path);
    continuity.acknowledged_watermark = &acknowledged_watermarks_[position - slots_.begin()];
    *continuity.acknowledged_watermark = stored;  // It replaces the proof in publish_stores().
  }
  store.set_continuity(continuity);
  proto::StoreWatermark& entry = metadata::insert_store(watermark_, stored.store_id.value());
  entry.set_path(slot.get_path());
  entry.set_intact_since_boot_count(continuity.intact_since_boot_count);
  watermark_.set_boot_count(std::max(watermark_.boot_count(), stored.boot_count));

  erase_messages(*watermark_.mutable_directories(),
                 [&](const auto& directory) { return directory.path() == slot.get_path(); });
  proto::HostWatermark::Directory& directory = *watermark_.add_directories();
  directory.set_path(slot.get_path());
  directory.set_mount_point(slot.get_mount_point());
}

// Without an entry in the first watermark, a store that has not opened would count as lost.
void StoreSet::record_unopened_stores() {
  for (const StoreSlot& slot : slots_) {
    const uint64_t id = slot.get_label().store_id.value();
    if (slot.get_store() == nullptr && id != 0 && metadata::find_store(watermark_, id) == nullptr) {
      metadata::insert_store(watermark_, id).set_path(slot.get_path());
    }
  }
}

bool StoreSet::is_omitted(const proto::HostWatermark::Directory& directory) const {
  return find_slot(slots_, directory.path()) == nullptr;
}

// Discarding an old copy would declare the id of its original lost.
absl::Status StoreSet::check_is_only_instance(const StoreSlot& slot) const {
  const StoreId id = slot.get_watermark().store_id;
  if (metadata::find_store(watermark_, id.value()) == nullptr) return absl::OkStatus();
  const auto make_error = [](const std::string& path) {
    return absl::FailedPreconditionError(
        fmt::format("it may be an old copy of a store in {}, which is out of service", path));
  };
  for (const StoreSlot& other : slots_) {
    if (&other != &slot && other.may_hold_store(id)) return make_error(other.get_path());
  }
  for (const proto::HostWatermark::Directory& directory : watermark_.directories()) {
    if (is_omitted(directory)) return make_error(directory.path());
  }
  return absl::OkStatus();
}

// A directory that the configuration omits may hold any store too.
void StoreSet::remove_lost_stores() {
  if (std::ranges::any_of(slots_, &StoreSlot::may_hold_missing_store)) return;
  const auto is_omitted = std::bind_front(&StoreSet::is_omitted, this);
  const auto is_missing = [this](const proto::StoreWatermark& store) {
    return find_open_slot(StoreId(store.store_id())) == nullptr;
  };
  const bool has_omitted_directory = std::ranges::any_of(watermark_.directories(), is_omitted);
  if (has_omitted_directory && std::ranges::any_of(watermark_.stores(), is_missing)) return;
  for (const auto stores = watermark_.stores(); const proto::StoreWatermark& store : stores) {
    if (!is_missing(store)) continue;
    spdlog::warn("store {:016x} is lost", store.store_id());
    metadata::record_store_loss(watermark_, store.store_id());
  }
  erase_messages(*watermark_.mutable_directories(), is_omitted);
  if (!has_slot(kFormatting)) watermark_.clear_discarded_store_ids();
}

// The next boot takes a store whose id the watermark lacks for lost, so it must not hold replicas
// before. Conversely, peers may rely on a store's loss only once the next boot would agree.
void StoreSet::publish_stores(Callback<void()> done) {
  remove_lost_stores();
  HostStores stores;
  for (const proto::StoreWatermark& store : watermark_.stores()) {
    const StoreSlot* slot = find_open_slot(StoreId(store.store_id()));
    stores.emplace(store.store_id(), slot == nullptr ? nullptr : slot->get_store());
  }
  ++unpublished_count_;
  writer_.write_watermark([this, stores = std::move(stores), done = std::move(done)]() mutable {
    --unpublished_count_;
    if (has_slot(kClosed)) return;
    stores_ = std::move(stores);
    for (const auto& [id, store] : stores_) {
      if (store != nullptr) evidence_.discard_proof(id);
    }
    on_change_();
    done();
  });
}

void StoreSet::refresh_summaries() const {
  for (const auto& [id, store] : stores_) {
    if (store != nullptr) store->refresh_summary();
  }
}

void StoreSet::schedule_refresh() {
  refresh_timer_.start(kRefreshInterval, [this] {
    for (const auto& [id, store] : stores_) {
      if (store != nullptr) store->refresh_summary([this] { update_labels(); });
    }
    schedule_refresh();
  });
}

// A label follows a watermark, which need not wait for its interval.
void StoreSet::update_labels() {
  if (on_started_ || is_updating_labels_) return;
  for (const StoreSlot& slot : slots_) {
    if (!slot.is_open() || slot.get_store()->get_summary().replicas.empty()) continue;
    create_cluster_id(slot, [](const absl::Status&) {});
    break;
  }
  is_updating_labels_ = std::ranges::any_of(
      slots_, [this](const StoreSlot& slot) { return slot.is_label_outdated(cluster_.get_id()); });
  if (is_updating_labels_) writer_.write_watermark([this] { is_updating_labels_ = false; });
}

void StoreSet::create_cluster_id(const StoreSlot& slot, StatusCallback done) {
  cluster_.create_id_if_absent(
      slot.get_label().cluster_id,
      {metadata::get_watermark_key(context_.host_name), writer_.get_revision()}, std::move(done));
}

void StoreSet::renew_label(StoreId id, StatusCallback done) {
  const StoreSlot* open_slot = find_open_slot(id);
  if (open_slot == nullptr) return done(absl::UnavailableError("the store is not open"));
  StoreSlot* slot = find_slot(slots_, open_slot->get_path());
  // The caller's record is obsolete after a recovery.
  auto finish = [&guard = context_.key_values, generation = context_.key_values.get_generation(),
                 done = std::move(done)](const absl::Status& status) mutable {
    done(guard.get_required_generation() == generation
             ? status
             : absl::UnavailableError("the metadata was recovered meanwhile"));
  };
  auto write_watermark = [this, slot,
                          done = std::move(finish)](const absl::Status& status) mutable {
    if (!status.ok()) return done(status);
    writer_.write_watermark([this, slot, done = std::move(done)]() mutable {
      slot->renew_label(writer_.get_revision(), cluster_.get_id(), std::move(done));
    });
  };
  create_cluster_id(*slot, std::move(write_watermark));
}

void StoreSet::save_labels(Revision revision) {
  for (StoreSlot& slot : slots_) slot.save_label(revision, cluster_.get_id());
}

std::vector<DefectiveStore> StoreSet::list_defective_stores() const {
  std::vector<DefectiveStore> stores;
  if (has_slot(kClosed)) return stores;
  for (const StoreSlot& slot : slots_) {
    std::optional<DefectiveStore> defect = slot.find_defect();
    if (!defect) continue;
    if (slot.get_state() == kOutdated) defect->listing_status.Update(check_is_only_instance(slot));
    stores.push_back(*std::move(defect));
  }
  for (const proto::StoreWatermark& store : watermark_.stores()) {
    const StoreId id(store.store_id());
    if (find_open_slot(id) != nullptr) continue;
    stores.push_back({.kind = Kind::kMissing, .id = id, .path = store.path()});
    if (store.boot_count() != 0) continue;
    stores.back().listing_status =
        absl::FailedPreconditionError("it has not opened since the last `remora metadata recover`");
  }
  return stores;
}

void StoreSet::check_directory(const std::string& path, StatusCallback done) {
  find_slot(slots_, path)->check_directory(std::move(done));
}

void StoreSet::discard_store(const DefectiveStore& store, StatusCallback done) {
  // Discarding the store that was found in its directory has had that effect.
  if (store.kind == Kind::kMissing && !has_slot(kClosed) &&
      metadata::find_store(watermark_, store.id.value()) == nullptr) {
    return publish_stores([done = std::move(done)]() mutable { done(absl::OkStatus()); });
  }
  if (std::ranges::none_of(list_defective_stores(), [&](const DefectiveStore& current) {
        return current.kind == store.kind && current.id == store.id && current.path == store.path;
      })) {
    return done(
        absl::AbortedError(fmt::format("the store of {} has changed its state", store.path)));
  }
  StoreSlot* slot = store.kind == Kind::kMissing ? nullptr : find_slot(slots_, store.path);
  watermark_ = make_watermark();
  // Its watermark would not show the next boot that it is defective.
  if (slot != nullptr && slot->is_open()) watermark_.add_discarded_store_ids(store.id.value());
  if (slot != nullptr) slot->apply_event(kDiscarded);
  if (store.kind == Kind::kDamaged) return done(absl::OkStatus());
  spdlog::warn("store {:016x} is lost", store.id);
  context_.lost_ids.insert(store.id);
  metadata::record_store_loss(watermark_, store.id.value());
  publish_stores([this, slot, deadline = context_.loop.get_time() + kDiscardTimeout,
                  done = std::move(done)]() mutable {
    if (slot != nullptr && context_.loop.get_time() > deadline) {
      slot->cancel_format();
      return done(absl::AbortedError("the store is lost, but etcd answered too late to format it"));
    }
    if (slot != nullptr) slot->apply_event(kLossRecorded);
    done(absl::OkStatus());
  });
}

void StoreSet::readmit_store(const DefectiveStore& store) {
  spdlog::warn("{}: store {:016x} is readmitted", store.path, store.id);
  context_.lost_ids.erase(store.id);
  find_slot(slots_, store.path)->apply_event(kReadmitted);
}

void StoreSet::set_retention_reason(const std::string& path, std::string reason) {
  find_slot(slots_, path)->set_retention_reason(std::move(reason));
}

void StoreSet::close_stores(Callback<void()> done) {
  watermark_ = make_watermark();
  std::vector<StoreHandle*> open_stores;
  for (StoreSlot& slot : slots_) {
    if (slot.is_open()) open_stores.push_back(slot.get_store());
    slot.apply_event(kHostStopping);
  }
  for (auto& [id, store] : stores_) store = nullptr;
  on_change_();
  for (StoreHandle* store : open_stores) write_final_watermark(*store);
  run_in_parallel(
      open_stores, [](StoreHandle* store, const auto& finish) { store->close_store(finish); },
      std::move(done));
}

// The store's thread has removed its members before it runs the task, so no reply follows.
void StoreSet::write_final_watermark(StoreHandle& store) {
  if (on_started_) return;  // The first watermark must list every store.
  ++unwritten_final_count_;
  store.run_task([](Store&, StatusCallback finish) { finish(absl::OkStatus()); },
                 [this, &store](const absl::Status&) {
                   const StoreWatermark last = store.get_summary().watermark;
                   auto& entry = metadata::insert_store(watermark_, last.store_id.value());
                   entry.set_log_position(last.log_position);
                   entry.set_is_final(true);
                   writer_.write_watermark([this] { --unwritten_final_count_; });
                 });
}

void StoreSet::await_final_watermark(Callback<void()> done) {
  unwritten_final_count_ == 0 ? done() : writer_.write_watermark(std::move(done));
}

absl::StatusOr<std::vector<StoreHandle*>> StoreSet::list_unchecked_stores() const {
  if (has_slot(kClosed)) return absl::UnavailableError("the host is stopping");
  std::vector<StoreHandle*> stores;
  for (const StoreSlot& slot : slots_) {
    const bool is_awaited = slot.is_in_transition() || slot.get_state() == kUnmounted;
    if (!is_awaited && !slot.is_open() && slot.get_state() != kOutdated) continue;
    if (slot.get_store() == nullptr) {
      return absl::UnavailableError(
          fmt::format("{}: {}", slot.get_path(), slot.describe_failure()));
    }
    stores.push_back(slot.get_store());
  }
  return stores;
}

bool StoreSet::is_opening_complete() const {
  return unpublished_count_ == 0 && !has_slot_in_transition();
}

absl::Status StoreSet::check_configuration() const {
  if (has_guests_ || has_slot(kOpen) || has_slot(kOutdated)) return absl::OkStatus();
  for (const StoreSlot& slot : slots_) {
    if (absl::IsFailedPrecondition(slot.get_failure()) ||
        absl::IsInvalidArgument(slot.get_failure())) {
      return {slot.get_failure().code(), slot.get_path() + ": " + slot.describe_failure()};
    }
  }
  return absl::OkStatus();
}

std::vector<proto::StoreReport> StoreSet::make_reports() const {
  std::vector<proto::StoreReport> reports;
  for (const auto& [id, store] : stores_) {
    const proto::StoreWatermark* entry = metadata::find_store(watermark_, id.value());
    const std::string path = entry == nullptr ? "" : entry->path();
    const StoreSlot* slot = find_slot(slots_, path);
    const bool is_awaited = slot != nullptr && (!slot->is_open() || slot == find_open_slot(id));
    reports.push_back(
        store != nullptr
            ? make_open_report(store->get_summary())
            : make_missing_report(is_awaited ? slot->describe_failure()
                                             : "no directory in data_directory has the store"));
    if (store != nullptr && is_awaited && !reports.back().failure().empty()) {
      reports.back().mutable_failure()->append(slot->describe_retention());
    }
    reports.back().set_id(id.value());
    reports.back().set_path(path);
  }
  for (const StoreSlot& slot : slots_) {
    if (slot.is_open() ||
        std::ranges::count(reports, slot.get_path(), &proto::StoreReport::path) > 0) {
      continue;
    }
    reports.push_back(make_missing_report(slot.describe_failure()));
    reports.back().set_path(slot.get_path());
  }
  return reports;
}

proto::HostWatermark StoreSet::make_watermark() const {
  proto::HostWatermark watermark = watermark_;
  for (proto::StoreWatermark& store : *watermark.mutable_stores()) {
    if (const StoreSlot* slot = find_open_slot(StoreId(store.store_id()))) {
      const StoreWatermark stored = slot->get_watermark();
      store.set_boot_count(stored.boot_count);
      store.set_log_position(stored.log_position);
      if (slot->are_volumes_listed()) {
        store.set_listed_generation(context_.key_values.get_generation());
      }
    }
  }
  return watermark;
}

bool StoreSet::has_slot(DirectoryState state) const {
  return std::ranges::count(slots_, state, &StoreSlot::get_state) != 0;
}

bool StoreSet::has_slot_in_transition() const {
  return std::ranges::any_of(slots_, &StoreSlot::is_in_transition);
}

const StoreSlot* StoreSet::find_open_slot(StoreId id) const {
  const auto slot = std::ranges::find_if(slots_, [&](const StoreSlot& each) {
    return each.is_open() && each.get_watermark().store_id == id;
  });
  return slot == slots_.end() ? nullptr : &*slot;
}

}  // namespace remora
