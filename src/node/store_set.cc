#include "node/store_set.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/parallel.h"
#include "metadata/watermarks.h"

namespace remora {
namespace {

using enum DirectoryEvent;
using enum DirectoryState;
using Kind = DefectiveStore::Kind;

constexpr Duration kMountPollInterval = 1s;
// After this, the other copies may no longer be what the decision to format a store relied on.
constexpr Duration kDiscardTimeout = 5s;
constexpr Duration kRefreshInterval = 1s;

template <class Message, class Predicate>
void erase_messages(google::protobuf::RepeatedPtrField<Message>& messages, Predicate predicate) {
  messages.erase(std::remove_if(messages.begin(), messages.end(), predicate), messages.end());
}

template <class Slots>
auto* find_slot(Slots& slots, const std::string& path) {
  const auto slot = std::ranges::find(slots, path, &Slots::value_type::path);
  return slot == slots.end() ? nullptr : &*slot;
}

StoreId get_store_id(const StoreBoot& boot) {
  return boot.get_store()->get_summary().watermark.store_id;
}

std::vector<ReplicaInfo> list_replicas(const StoreHandle& store) {
  std::vector<ReplicaInfo> replicas;
  for (const auto& replica : store.get_summary().replicas) replicas.push_back(replica.info);
  return replicas;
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

StoreSet::Slot::Slot(StoreSet& set, DataDirectory& directory)
    : path(directory.get_path()),
      boot(set.context_, directory,
           std::bind_front(&StoreSet::handle_boot_event, &set, std::ref(*this))),
      retry_timer(set.context_.loop) {}

std::string StoreSet::Slot::describe_failure() const {
  if (failure.ok()) return "the store is being opened";
  return std::string(failure.message()) +
         (retention_reason.empty() ? "" : ". It is kept because " + retention_reason);
}

StoreSet::StoreSet(EventLoop& loop, metadata::GenerationGuard& key_values, std::string host_name,
                   std::span<DataDirectory* const> directories, Callback<void()> on_change)
    : context_{.loop = loop, .key_values = key_values, .host_name = std::move(host_name)},
      on_change_(std::move(on_change)),
      writer_(loop, key_values, context_.host_name,
              std::bind_front(&StoreSet::make_watermark, this),
              std::bind_front(&StoreSet::save_watermark_revision, this)) {
  for (DataDirectory* directory : directories) slots_.emplace_back(*this, *directory);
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
  for (Slot& slot : slots_) slot.boot.open_store();
  if (context_.previous.record.boot_count() > 0) std::exchange(on_started_, {})(absl::OkStatus());
}

void StoreSet::change_state(Slot& slot, DirectoryEvent event, absl::Status failure) {
  const std::optional<DirectoryState> next_state = find_next_state(slot.state, event);
  REMORA_CHECK(next_state.has_value());
  slot.state = *next_state;
  slot.failure = std::move(failure);
  slot.retention_reason.clear();
  slot.retry_timer.cancel();
  if (slot.state == kUnmounted) {
    slot.retry_timer.start(kMountPollInterval, [&slot] { slot.boot.open_store(); });
  }
}

void StoreSet::handle_boot_event(Slot& slot, DirectoryEvent event, absl::Status failure) {
  if (slot.state == kClosed) return;
  if (const Slot* twin =
          event == kCheckPassed ? find_open_slot(get_store_id(slot.boot)) : nullptr) {
    event = kOpenFailed;
    failure = absl::FailedPreconditionError("it is a copy of the store in " + twin->path);
  }
  const bool is_repetition = slot.state == kUnmounted && failure == slot.failure;
  change_state(slot, event, std::move(failure));
  if (is_repetition) return;
  if (slot.state == kOpening) return slot.boot.open_store();
  if (slot.is_open()) {
    record_store(slot);
  } else {
    spdlog::error("{} is out of service: {}", slot.path, slot.describe_failure());
  }
  // An absent watermark readmits every store, also after a crash, so it stays absent until all are
  // known. And an error of configuration leaves it as it is.
  if (on_started_ && has_slot(kOpening)) return;
  if (on_started_ && !check_configuration().ok()) return on_started_(check_configuration());
  publish_stores([this] {
    if (on_started_) std::exchange(on_started_, {})(absl::OkStatus());
  });
}

void StoreSet::record_store(const Slot& slot) {
  const StoreWatermark stored = slot.boot.get_store()->get_summary().watermark;
  const uint64_t id = stored.store_id.value();
  spdlog::info("{} has store {:016x}", slot.path, id);
  const bool is_new = metadata::find_store(watermark_, id) == nullptr;
  auto& stores = *watermark_.mutable_stores();
  proto::StoreWatermark& entry =
      is_new ? *stores.Add() : *std::ranges::find(stores, id, &proto::StoreWatermark::store_id);
  entry.set_store_id(id);
  entry.set_path(slot.path);
  watermark_.set_boot_count(std::max(watermark_.boot_count(), stored.boot_count));

  erase_messages(*watermark_.mutable_directories(),
                 [&](const auto& directory) { return directory.path() == slot.path; });
  proto::HostWatermark::Directory& directory = *watermark_.add_directories();
  directory.set_path(slot.path);
  directory.set_mount_point(slot.boot.get_mount_point());
}

// Mounts may have been exchanged, so a directory that is not in service may hold any store. That
// includes one which the configuration omits.
void StoreSet::remove_lost_stores() {
  if (!std::ranges::all_of(slots_, &Slot::is_open)) return;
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
  watermark_.clear_discarded_store_ids();
}

// The next boot takes a store whose id the watermark lacks for lost, so it must not hold replicas
// before. Conversely, peers may rely on a store's loss only once the next boot would agree.
void StoreSet::publish_stores(Callback<void()> done) {
  remove_lost_stores();
  HostStores stores;
  for (const proto::StoreWatermark& store : watermark_.stores()) {
    const Slot* slot = find_open_slot(StoreId(store.store_id()));
    stores.emplace(store.store_id(), slot == nullptr ? nullptr : slot->boot.get_store());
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
  for (Slot& slot : slots_) {
    if (slot.is_open()) slot.boot.save_watermark_revision(revision);
  }
}

std::vector<DefectiveStore> StoreSet::list_defective_stores() const {
  std::vector<DefectiveStore> stores;
  if (has_slot(kClosed)) return stores;
  for (const Slot& slot : slots_) {
    StoreHandle* store = slot.boot.get_store();
    if (slot.state == kDamaged) {
      stores.push_back({Kind::kDamaged, StoreId(), slot.path, std::nullopt,
                        slot.boot.check_volumes_are_listed()});
    } else if (slot.state == kOutdated) {
      stores.push_back({slot.boot.is_rolled_back() ? Kind::kRolledBack : Kind::kLost,
                        get_store_id(slot.boot), slot.path, list_replicas(*store),
                        slot.boot.check_volumes_are_listed()});
    } else if (slot.is_open() && !store->get_summary().health.ok()) {
      stores.push_back(
          {absl::IsDataLoss(store->get_summary().health) ? Kind::kCorrupt : Kind::kFailed,
           get_store_id(slot.boot), slot.path, list_replicas(*store), absl::OkStatus()});
    }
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
  Slot* slot = store.kind == Kind::kMissing ? nullptr : find_slot(slots_, store.path);
  if (slot != nullptr) change_state(*slot, kDiscarded);
  // It has no id to record, and a recovery waits for its directory, so it must not wait for etcd.
  if (store.kind == Kind::kDamaged) {
    slot->boot.format_store(writer_.get_revision());
    return done(absl::OkStatus());
  }
  spdlog::warn("store {:016x} is lost", store.id);
  context_.lost_ids.insert(store.id);
  erase_messages(*watermark_.mutable_stores(),
                 [&](const auto& entry) { return entry.store_id() == store.id.value(); });
  if (slot != nullptr) watermark_.add_discarded_store_ids(store.id.value());
  publish_stores([this, slot, deadline = context_.loop.get_time() + kDiscardTimeout,
                  is_intact = store.kind == Kind::kLost, done = std::move(done)]() mutable {
    if (slot != nullptr && context_.loop.get_time() > deadline) {
      slot->boot.report_outdated_store(/*is_rolled_back=*/!is_intact);
      return done(absl::AbortedError("the store is lost, but etcd answered too late to format it"));
    }
    if (slot != nullptr) slot->boot.format_store(writer_.get_revision());
    done(absl::OkStatus());
  });
}

void StoreSet::readmit_store(const DefectiveStore& store) {
  spdlog::warn("{}: store {:016x} is readmitted", store.path, store.id);
  Slot& slot = *find_slot(slots_, store.path);
  change_state(slot, kReadmitted);
  context_.lost_ids.erase(store.id);
  slot.boot.readmit_store();
}

void StoreSet::set_retention_reason(const std::string& path, std::string reason) {
  find_slot(slots_, path)->retention_reason = std::move(reason);
}

void StoreSet::close_stores(Callback<void()> done) {
  watermark_ = make_watermark();
  std::vector<StoreHandle*> open_stores;
  for (Slot& slot : slots_) {
    if (slot.is_open()) open_stores.push_back(slot.boot.get_store());
    change_state(slot, kHostStopping, absl::UnavailableError("the host is stopping"));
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
  for (const Slot& slot : slots_) {
    const bool is_awaited = slot.state == kOpening || slot.state == kUnmounted;
    if (!is_awaited && !slot.is_open() && slot.state != kOutdated) continue;
    if (slot.boot.get_store() == nullptr) {
      return absl::UnavailableError(fmt::format("{}: {}", slot.path, slot.describe_failure()));
    }
    stores.push_back(slot.boot.get_store());
  }
  return stores;
}

bool StoreSet::is_settled() const { return unpublished_count_ == 0 && !has_slot(kOpening); }

absl::Status StoreSet::check_configuration() const {
  if (has_guests_ || has_slot(kOpen) || has_slot(kOutdated)) return absl::OkStatus();
  for (const Slot& slot : slots_) {
    if (absl::IsFailedPrecondition(slot.failure) || absl::IsInvalidArgument(slot.failure)) {
      return {slot.failure.code(), slot.path + ": " + slot.describe_failure()};
    }
  }
  return absl::OkStatus();
}

std::vector<proto::StoreReport> StoreSet::make_reports() const {
  std::vector<proto::StoreReport> reports;
  for (const auto& [id, store] : stores_) {
    const proto::StoreWatermark* entry = metadata::find_store(watermark_, id.value());
    const std::string path = entry == nullptr ? "" : entry->path();
    const Slot* slot = find_slot(slots_, path);
    const bool is_awaited = slot != nullptr && (!slot->is_open() || slot == find_open_slot(id));
    reports.push_back(
        store != nullptr
            ? make_open_report(store->get_summary())
            : make_missing_report(is_awaited ? slot->describe_failure()
                                             : "no directory in data_directory has the store"));
    reports.back().set_id(id.value());
    reports.back().set_path(path);
  }
  for (const Slot& slot : slots_) {
    if (slot.is_open() || std::ranges::count(reports, slot.path, &proto::StoreReport::path) > 0) {
      continue;
    }
    reports.push_back(make_missing_report(slot.describe_failure()));
    reports.back().set_path(slot.path);
  }
  return reports;
}

proto::HostWatermark StoreSet::make_watermark() const {
  proto::HostWatermark watermark = watermark_;
  for (proto::StoreWatermark& store : *watermark.mutable_stores()) {
    if (const Slot* slot = find_open_slot(StoreId(store.store_id()))) {
      const StoreWatermark stored = slot->boot.get_store()->get_summary().watermark;
      store.set_boot_count(stored.boot_count);
      store.set_log_position(stored.log_position);
    }
  }
  return watermark;
}

bool StoreSet::has_slot(DirectoryState state) const {
  return std::ranges::count(slots_, state, &Slot::state) != 0;
}

const StoreSet::Slot* StoreSet::find_open_slot(StoreId id) const {
  const auto slot = std::ranges::find_if(
      slots_, [&](const Slot& each) { return each.is_open() && get_store_id(each.boot) == id; });
  return slot == slots_.end() ? nullptr : &*slot;
}

}  // namespace remora
