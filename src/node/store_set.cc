#include "node/store_set.h"

#include <spdlog/spdlog.h>

#include "base/parallel.h"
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
  report.set_available_bytes(usage.available_bytes);
  report.set_is_file_system_full(usage.is_file_system_full);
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
                   std::span<DataDirectory* const> directories, Callback<void()> on_change)
    : context_{.loop = loop, .key_values = key_values, .host_name = std::move(host_name)},
      on_change_(std::move(on_change)),
      writer_(loop, key_values, context_.host_name,
              std::bind_front(&StoreSet::make_watermark, this),
              std::bind_front(&StoreSet::save_watermark_revision, this)) {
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
  for (const proto::StoreWatermark& store : watermark_.stores()) {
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
  if (on_started_ && !check_configuration().ok()) return on_started_(check_configuration());
  publish_stores([this] {
    if (on_started_) std::exchange(on_started_, {})(absl::OkStatus());
  });
}

void StoreSet::record_store(const StoreSlot& slot) {
  const StoreWatermark stored = slot.get_watermark();
  const uint64_t id = stored.store_id.value();
  const bool is_new = metadata::find_store(watermark_, id) == nullptr;
  auto& stores = *watermark_.mutable_stores();
  proto::StoreWatermark& entry =
      is_new ? *stores.Add() : *std::ranges::find(stores, id, &proto::StoreWatermark::store_id);
  entry.set_store_id(id);
  entry.set_path(slot.get_path());
  watermark_.set_boot_count(std::max(watermark_.boot_count(), stored.boot_count));

  erase_messages(*watermark_.mutable_directories(),
                 [&](const auto& directory) { return directory.path() == slot.get_path(); });
  proto::HostWatermark::Directory& directory = *watermark_.add_directories();
  directory.set_path(slot.get_path());
  directory.set_mount_point(slot.get_mount_point());
}

// A directory that the configuration omits may hold any store too.
void StoreSet::remove_lost_stores() {
  if (std::ranges::any_of(slots_, &StoreSlot::may_hold_missing_store)) return;
  const auto is_omitted = [this](const proto::HostWatermark::Directory& directory) {
    return find_slot(slots_, directory.path()) == nullptr;
  };
  const auto is_missing = [this](const proto::StoreWatermark& store) {
    return find_open_slot(StoreId(store.store_id())) == nullptr;
  };
  const bool has_omitted_directory = std::ranges::any_of(watermark_.directories(), is_omitted);
  if (has_omitted_directory && std::ranges::any_of(watermark_.stores(), is_missing)) return;
  for (const proto::StoreWatermark& store : watermark_.stores()) {
    if (is_missing(store)) spdlog::warn("store {:016x} is lost", store.store_id());
  }
  erase_messages(*watermark_.mutable_stores(), is_missing);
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
    refresh_summaries();
    schedule_refresh();
  });
}

void StoreSet::save_watermark_revision(Revision revision) {
  for (StoreSlot& slot : slots_) slot.save_watermark_revision(revision);
}

std::vector<DefectiveStore> StoreSet::list_defective_stores() const {
  std::vector<DefectiveStore> stores;
  if (has_slot(kClosed)) return stores;
  for (const StoreSlot& slot : slots_) {
    if (auto defect = slot.find_defect()) stores.push_back(*std::move(defect));
  }
  for (const proto::StoreWatermark& store : watermark_.stores()) {
    const StoreId id(store.store_id());
    if (find_open_slot(id) != nullptr) continue;
    stores.push_back({.kind = Kind::kMissing, .id = id, .path = store.path()});
  }
  return stores;
}

void StoreSet::discard_store(const DefectiveStore& store, StatusCallback done) {
  if (std::ranges::none_of(list_defective_stores(), [&](const DefectiveStore& current) {
        return current.kind == store.kind && current.id == store.id && current.path == store.path;
      })) {
    return done(
        absl::AbortedError(fmt::format("the store of {} has changed its state", store.path)));
  }
  StoreSlot* slot = store.kind == Kind::kMissing ? nullptr : find_slot(slots_, store.path);
  if (slot != nullptr) slot->apply_event(kDiscarded);
  if (store.kind == Kind::kDamaged) return done(absl::OkStatus());
  spdlog::warn("store {:016x} is lost", store.id);
  context_.lost_ids.insert(store.id);
  erase_messages(*watermark_.mutable_stores(),
                 [&](const auto& entry) { return entry.store_id() == store.id.value(); });
  if (slot != nullptr) watermark_.add_discarded_store_ids(store.id.value());
  publish_stores([this, slot, deadline = context_.loop.get_time() + kDiscardTimeout,
                  is_intact = store.kind == Kind::kLost, done = std::move(done)]() mutable {
    if (slot != nullptr && context_.loop.get_time() > deadline) {
      slot->cancel_format(is_intact);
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
  run_in_parallel(
      open_stores, [](StoreHandle* store, const auto& finish) { store->close_store(finish); },
      std::move(done));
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
