#include "simulation/cluster/device.h"

#include "store/format/superblock.h"
#include "store/log_store.h"

namespace remora::sim {

Device::Device(Environment& environment, VolumeMonitor& monitor, const Parameters& parameters,
               Process& process, EventLoop& loop, size_t index)
    : environment_(environment),
      monitor_(monitor),
      parameters_(parameters),
      process_(process),
      loop_(loop),
      path_(fmt::format("/device{}", index)),
      disk_(process, parameters.disk_bytes) {}

void Device::inspect(ResultCallback<State> done) {
  process_.defer([this, done = std::move(done)]() mutable {
    // Without a watermark, only /etc/fstab shows that a mount is absent (docs/recovery.md).
    if (!is_mounted_ && parameters_.loses_metadata) {
      return done(absl::NotFoundError("/etc/fstab lists a file system that is not mounted"));
    }
    if (!is_mounted_) return done(State{.mount_point = "/", .is_empty = true});
    std::vector<std::byte> slots(store::kSuperblockSlotCount * kBlockBytes);
    disk_.get_image().read(0, slots);
    const auto superblock = store::decode_superblock(slots);
    const bool has_log = superblock.ok() && store::is_format_complete(*superblock);
    const bool has_map = !map_state_.rows.empty();
    done(State{.mount_point = path_,
               .is_empty = !has_log && !has_map,
               .is_incomplete = has_log != has_map,
               .label = label_});
  });
}

void Device::write_label(DirectoryLabel label, StatusCallback done) {
  process_.defer([this, label, done = std::move(done)]() mutable {
    label_ = label;
    done(absl::OkStatus());
  });
}

void Device::open_store(OpenMode mode, ResultCallback<Store*> done) {
  if (!is_mounted_) {
    environment_.report_violation("store created without its mount: host={}", process_.get_name());
  }
  process_.defer([=, this, done = std::move(done)]() mutable {
    // A store may be given up while it is missing, once no volume needs it.
    const bool is_obsolete = mode == OpenMode::kFormat && std::exchange(was_missing_, false) &&
                             get_store() != nullptr && !has_listed_replica();
    const StoreId obsolete_id = is_obsolete ? store_->get_watermark().store_id : StoreId();
    close_store();
    used_store_ids_.erase(obsolete_id);
    disk_.abandon_operations();
    if (mode == OpenMode::kFormat) map_state_.rows.clear();
    StoreOptions options = parameters_.store;
    options.host_name = process_.get_name();
    options.is_format_requested = mode == OpenMode::kFormat;
    store_ = remora::open_store(
        process_, disk_, create_simulated_map_database(process_, map_state_), std::move(options),
        [this, done = std::move(done)](absl::Status status) mutable {
          was_missing_ |= !status.ok();
          if (!status.ok()) return done(std::move(status));
          open_time_ = environment_.scheduler.get_time();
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

bool Device::has_listed_replica() {
  return std::ranges::any_of(monitor_.list_live_volumes(), [this](const MonitoredVolume* volume) {
    return std::ranges::any_of(volume->record.members(), [this](const proto::Member& member) {
      return store_->find_replica(ReplicaId(member.replica_id())) != nullptr;
    });
  });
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
  write_fault_end_time_ = probability > 0 ? Duration::max() : environment_.scheduler.get_time();
  map_state_.fails_updates = random.draw_boolean(probability);
}

bool Device::corrupt_map_page() {
  std::vector<std::string*> pages;
  for (auto& [key, value] : map_state_.rows) {
    if (key.starts_with(SimulatedMapState::kPageBlockPrefix)) pages.push_back(&value);
  }
  if (!pages.empty()) ++environment_.get_random().draw_element(pages)->back();
  return !pages.empty();
}

StorageSnapshot Device::take_snapshot() { return {disk_.get_image(), map_state_.rows, label_}; }

void Device::restore_snapshot(StorageSnapshot snapshot) {
  disk_.get_image() = std::move(snapshot.image);
  map_state_.rows = std::move(snapshot.map_rows);
  label_ = snapshot.label;
}

}  // namespace remora::sim
