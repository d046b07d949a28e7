#include "sim/device.h"

#include "store/log_store.h"

namespace remora::sim {

Device::Device(Environment& environment, VolumeMonitor& monitor, const Parameters& parameters,
               Process& process, size_t index)
    : environment_(environment),
      monitor_(monitor),
      parameters_(parameters),
      process_(process),
      path_(fmt::format("/device{}", index)),
      disk_(process, parameters.disk_bytes) {}

void Device::inspect(ResultCallback<State> done) {
  process_.defer([this, done = std::move(done)]() mutable {
    done(is_mounted_ ? State{path_, map_state_.rows.empty()} : State{"/", true});
  });
}

void Device::open_store(OpenMode mode, ResultCallback<Store*> done) {
  if (!is_mounted_) {
    environment_.report_violation("store created without its mount: host={}", process_.get_name());
  }
  process_.defer([=, this, done = std::move(done)]() mutable {
    close_store();
    disk_.abandon_operations();
    if (mode == OpenMode::kFormat) map_state_.rows.clear();
    StoreOptions options = parameters_.store;
    options.host_name = process_.get_name();
    store_ = remora::open_store(
        process_, disk_, create_simulated_map_database(process_, map_state_), std::move(options),
        [this, done = std::move(done)](absl::Status status) mutable {
          has_failed_to_open_ |= !status.ok();
          if (!status.ok()) return done(std::move(status));
          check_recovery();
          tracked_store_ = std::make_unique<TrackedStore>(process_, *store_, monitor_, is_full_);
          done(tracked_store_.get());
        });
  });
}

void Device::close_store() {
  check_store_id();
  tracked_store_.reset();
  store_.reset();
}

void Device::check_recovery() {
  if (is_damaged()) return;
  for (MonitoredVolume* volume : monitor_.list_live_volumes()) {
    for (const proto::Member& member : volume->record.members()) {
      if (!used_store_ids_.contains(StoreId(member.store_id()))) continue;
      const ReplicaId id(member.replica_id());
      volume->durability.check_recovery(id, store_->find_replica(id));
    }
  }
}

void Device::check_store_id() {
  if (get_store() == nullptr || store_->get_replicas().empty()) return;
  used_store_ids_.insert(store_->get_watermark().store_id);
  if (used_store_ids_.size() > 1 + damage_count_) {
    environment_.report_violation("intact store erased: host={}", process_.get_name());
  }
}

void Device::set_failure_probability(double probability) {
  Random& random = environment_.get_random();
  disk_.get_options().write_failure_probability = random.draw_boolean() ? probability : 0;
  disk_.get_options().sync_failure_probability = probability;
  map_state_.fails_updates = random.draw_boolean(probability);
}

bool Device::corrupt_map_page() {
  std::vector<std::string*> pages;
  for (auto& [key, value] : map_state_.rows) {
    if (key.starts_with('P')) pages.push_back(&value);
  }
  if (!pages.empty()) ++environment_.get_random().draw_element(pages)->back();
  return !pages.empty();
}

StorageSnapshot Device::take_snapshot() { return {disk_.get_image(), map_state_.rows}; }

void Device::restore_snapshot(StorageSnapshot snapshot) {
  disk_.get_image() = std::move(snapshot.image);
  map_state_.rows = std::move(snapshot.map_rows);
}

}  // namespace remora::sim
