#include "node/store_set.h"

#include <spdlog/spdlog.h>

#include "base/parallel.h"
#include "metadata/watermarks.h"

namespace remora {
namespace {

constexpr Duration kMountPollInterval = 1s;

template <class Message, class Predicate>
void erase_messages(google::protobuf::RepeatedPtrField<Message>& messages, Predicate predicate) {
  messages.erase(std::remove_if(messages.begin(), messages.end(), predicate), messages.end());
}

proto::StoreReport make_open_report(const Store& store) {
  const StoreUsage usage = store.get_usage();
  proto::StoreReport report;
  report.set_failure(std::string(store.get_health().message()));
  report.set_capacity_bytes(usage.capacity_bytes);
  report.set_live_bytes(usage.live_bytes);
  report.set_available_bytes(usage.available_bytes);
  report.set_is_unresponsive(store.get_activity().is_unresponsive);
  report.set_is_copy_blocked(!usage.has_space_for_copies());
  return report;
}

proto::StoreReport make_missing_report(const absl::Status& failure) {
  proto::StoreReport report;
  report.set_failure(failure.ok() ? "the store is being opened" : std::string(failure.message()));
  report.set_is_missing(true);
  return report;
}

}  // namespace

StoreSet::Slot::Slot(const BootContext& context, DataDirectory& directory)
    : path(directory.get_path()), boot(context, directory), retry_timer(context.loop) {}

StoreSet::StoreSet(EventLoop& loop, metadata::GenerationGuard& key_values,
                   const metadata::HostDirectory& hosts, std::string host_name,
                   std::span<DataDirectory* const> directories, Callback<void()> on_change)
    : context_{loop, key_values, hosts, std::move(host_name), directories.size(), {}},
      on_change_(std::move(on_change)),
      writer_(loop, key_values, context_.host_name, [this] { return make_watermark(); }) {
  for (DataDirectory* directory : directories) slots_.emplace_back(context_, *directory);
}

void StoreSet::start(StatusCallback done) {
  on_started_ = std::move(done);
  writer_.count_boot([this](absl::StatusOr<proto::HostWatermark> recorded) {
    recorded.ok() ? open_stores(*std::move(recorded)) : on_started_(recorded.status());
  });
}

void StoreSet::open_stores(proto::HostWatermark recorded) {
  watermark_ = context_.recorded = std::move(recorded);
  watermark_.set_boot_count(context_.recorded.boot_count() + 1);
  erase_messages(*watermark_.mutable_directories(),
                 [this](const auto& directory) { return find_slot(directory.path()) == nullptr; });
  for (const proto::StoreWatermark& store : watermark_.stores()) {
    stores_.emplace(store.store_id(), nullptr);
  }
  for (Slot& slot : slots_) open_store(slot);
  if (context_.recorded.boot_count() > 0) std::exchange(on_started_, {})(absl::OkStatus());
}

void StoreSet::open_store(Slot& slot) {
  slot.boot.open_store(std::bind_front(&StoreSet::handle_boot, this, std::ref(slot)));
}

void StoreSet::handle_boot(Slot& slot, absl::StatusOr<Store*> store) {
  if (is_closed_) return;
  if (const Slot* twin =
          store.ok() ? find_slot((*store)->get_watermark().store_id.value()) : nullptr) {
    store =
        absl::FailedPreconditionError(fmt::format("it is a copy of the store in {}", twin->path));
  }
  if (absl::IsNotFound(store.status())) {
    slot.retry_timer.start(kMountPollInterval, [this, &slot] { open_store(slot); });
  }
  if (!slot.is_opening && !store.ok() && store.status() == slot.failure) return;
  slot.is_opening = false;
  slot.failure = store.status();
  if (store.ok()) {
    slot.store = *store;
    record_store(slot);
  } else {
    spdlog::error("{} is out of service: {}", slot.path, std::string(slot.failure.message()));
  }
  // An absent watermark readmits every store, also after a crash, so it stays absent until all are
  // known. And an error of configuration leaves it as it is.
  if (on_started_ && std::ranges::any_of(slots_, &Slot::is_opening)) return;
  if (on_started_ && !check_configuration().ok()) return on_started_(check_configuration());
  remove_lost_stores();
  publish_stores([this] {
    if (on_started_) std::exchange(on_started_, {})(absl::OkStatus());
  });
}

void StoreSet::record_store(Slot& slot) {
  const StoreWatermark stored = slot.store->get_watermark();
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

void StoreSet::remove_lost_stores() {
  // Mounts may have been exchanged, so a directory that is not in service may hold any store.
  if (!std::ranges::all_of(slots_, &Slot::store)) return;
  watermark_.clear_discarded_store_ids();
  erase_messages(*watermark_.mutable_stores(), [&](const proto::StoreWatermark& store) {
    const bool is_lost = find_slot(store.store_id()) == nullptr;
    if (is_lost) spdlog::warn("store {:016x} is lost", store.store_id());
    return is_lost;
  });
}

// The next boot erases a store whose id the watermark lacks, so it must not hold replicas before.
// Conversely, peers may rely on a store's loss only once the next boot would erase it.
void StoreSet::publish_stores(Callback<void()> done) {
  HostStores stores;
  for (const proto::StoreWatermark& store : watermark_.stores()) {
    const Slot* slot = find_slot(store.store_id());
    stores.emplace(store.store_id(), slot == nullptr ? nullptr : slot->store);
  }
  ++unpublished_count_;
  writer_.write_watermark([this, stores = std::move(stores), done = std::move(done)]() mutable {
    --unpublished_count_;
    if (is_closed_) return;
    stores_ = std::move(stores);
    on_change_();
    done();
  });
}

void StoreSet::format_store(StoreId id) {
  for (Slot& slot : slots_) {
    if (&slot != find_slot(id.value())) continue;
    spdlog::warn("{}: store {:016x} is corrupt and is formatted again", slot.path, id);
    slot.store = nullptr;
    slot.is_opening = true;
    erase_messages(*watermark_.mutable_stores(),
                   [&](const auto& store) { return store.store_id() == id.value(); });
    watermark_.add_discarded_store_ids(id.value());
    publish_stores([this, &slot] {
      slot.boot.format_store(std::bind_front(&StoreSet::handle_boot, this, std::ref(slot)));
    });
  }
}

void StoreSet::format_damaged_stores() {
  for (Slot& slot : slots_) {
    if (is_closed_ || !slot.boot.is_damaged()) continue;
    spdlog::warn("{}: the damaged store is formatted again", slot.path);
    slot.is_opening = true;
    slot.boot.format_store(std::bind_front(&StoreSet::handle_boot, this, std::ref(slot)));
  }
}

void StoreSet::close_stores(Callback<void()> done) {
  is_closed_ = true;
  watermark_ = make_watermark();
  for (auto& [id, store] : stores_) store = nullptr;
  on_change_();
  const auto close_store = [](Slot& slot, const auto& finish) {
    slot.retry_timer.cancel();
    if (slot.store == nullptr) return finish();
    slot.failure = absl::UnavailableError("the host is stopping");
    std::exchange(slot.store, nullptr)->close(finish);
  };
  run_in_parallel(slots_, close_store, std::move(done));
}

absl::StatusOr<std::vector<Store*>> StoreSet::list_unchecked_stores() const {
  if (is_closed_) return absl::UnavailableError("the host is stopping");
  std::vector<Store*> stores;
  for (const Slot& slot : slots_) {
    const bool is_awaited = slot.is_opening || absl::IsNotFound(slot.failure);
    if (Store* store = is_awaited ? slot.boot.get_unchecked_store() : slot.store) {
      stores.push_back(store);
    } else if (is_awaited) {
      return absl::UnavailableError(
          fmt::format("{}: {}", slot.path, make_missing_report(slot.failure).failure()));
    }
  }
  return stores;
}

bool StoreSet::is_settled() const {
  return unpublished_count_ == 0 && std::ranges::none_of(slots_, &Slot::is_opening);
}

bool StoreSet::has_damaged_store() const {
  return std::ranges::any_of(slots_, &StoreBoot::is_damaged, &Slot::boot);
}

absl::Status StoreSet::check_configuration() const {
  if (std::ranges::any_of(slots_, &Slot::store)) return absl::OkStatus();
  for (const Slot& slot : slots_) {
    if (absl::IsFailedPrecondition(slot.failure) || absl::IsInvalidArgument(slot.failure)) {
      return {slot.failure.code(), slot.path + ": " + std::string(slot.failure.message())};
    }
  }
  return absl::OkStatus();
}

std::vector<proto::StoreReport> StoreSet::make_reports() const {
  std::vector<proto::StoreReport> reports;
  for (const auto& [id, store] : stores_) {
    const proto::StoreWatermark* entry = metadata::find_store(watermark_, id.value());
    const std::string path = entry == nullptr ? "" : entry->path();
    const Slot* slot = find_slot(path);
    const bool is_awaited =
        slot != nullptr && (slot->store == nullptr || slot == find_slot(id.value()));
    reports.push_back(
        store != nullptr
            ? make_open_report(*store)
            : make_missing_report(is_awaited
                                      ? slot->failure
                                      : absl::NotFoundError("no data directory has the store")));
    reports.back().set_id(id.value());
    reports.back().set_path(path);
  }
  for (const Slot& slot : slots_) {
    if (slot.store != nullptr ||
        std::ranges::count(reports, slot.path, &proto::StoreReport::path) > 0)
      continue;
    reports.push_back(make_missing_report(slot.failure));
    reports.back().set_path(slot.path);
  }
  return reports;
}

proto::HostWatermark StoreSet::make_watermark() const {
  proto::HostWatermark watermark = watermark_;
  for (proto::StoreWatermark& store : *watermark.mutable_stores()) {
    if (const Slot* slot = find_slot(store.store_id())) {
      const StoreWatermark stored = slot->store->get_watermark();
      store.set_boot_count(stored.boot_count);
      store.set_log_position(stored.log_position);
    }
  }
  return watermark;
}

const StoreSet::Slot* StoreSet::find_slot(uint64_t store_id) const {
  const auto slot = std::ranges::find_if(slots_, [&](const Slot& each) {
    return each.store != nullptr && each.store->get_watermark().store_id == StoreId(store_id);
  });
  return slot == slots_.end() ? nullptr : &*slot;
}

const StoreSet::Slot* StoreSet::find_slot(const std::string& path) const {
  const auto slot = std::ranges::find(slots_, path, &Slot::path);
  return slot == slots_.end() ? nullptr : &*slot;
}

}  // namespace remora
