#pragma once

#include <memory>
#include <set>

#include "node/data_directory.h"
#include "simulation/checkers/tracked_store.h"
#include "simulation/cluster/parameters.h"
#include "store/simulated_map_database.h"

namespace remora::sim {

// Everything on a device.
struct StorageSnapshot {
  DiskImage image;
  decltype(SimulatedMapState::rows) map_rows;
  DirectoryLabel label;
};

// One device of a host, on which the production store runs.
class Device final : public DataDirectory {
 public:
  Device(Environment& environment, VolumeMonitor& monitor, const Parameters& parameters,
         Process& process, EventLoop& loop, size_t index);

  EventLoop& get_loop() const override { return loop_; }
  const std::string& get_path() const override { return path_; }
  void inspect(ResultCallback<State> done) override;
  void open_store(OpenMode mode, ResultCallback<Store*> done) override;
  void write_label(DirectoryLabel label, StatusCallback done) override;
  // Called when the process crashes.
  void close_store();

  // Null unless it is open. Calls on it bypass the checkers.
  Store* get_store() {
    return tracked_store_ == nullptr || tracked_store_->is_closed() ? nullptr : store_.get();
  }
  SimulatedDisk& get_disk() { return disk_; }
  SimulatedMapState& get_map_state() { return map_state_; }
  void set_full(bool is_full) { is_full_ = is_full; }
  void set_failure_probability(double probability);
  bool has_write_fault_since(Duration time) const { return write_fault_end_time_ >= time; }
  // True if the store is unusable, or has been opened after `time`.
  bool has_failed_since(Duration time) {
    return get_store() == nullptr || !store_->get_health().ok() || open_time_ > time;
  }
  // The daemon is stopped, unless the device is being mounted.
  void set_mounted(bool is_mounted) {
    is_mounted_ = is_mounted;
    was_missing_ |= !is_mounted;
  }
  bool is_mounted() const { return is_mounted_; }
  // Whether the next start has the device in its configuration.
  void set_configured(bool is_configured) {
    is_configured_ = is_configured;
    was_missing_ |= !is_configured;
  }
  bool is_configured() const { return is_configured_; }
  void swap_paths(Device& other) { std::swap(path_, other.path_); }
  // Returns false if the map has no page.
  bool corrupt_map_page();

  // From now on the store may lose durable data, and once more its id.
  void mark_damaged() {
    ++damage_count_;
    environment_.damaged_hosts.insert(process_.get_name());
  }
  bool is_damaged() const { return damage_count_ > 0; }
  // Checks that no more stores were replaced than faults have damaged.
  void check_store_id();
  StorageSnapshot take_snapshot();
  // The daemon is stopped.
  void restore_snapshot(StorageSnapshot snapshot);

 private:
  void check_recovery();
  bool has_listed_replica();

  Environment& environment_;
  VolumeMonitor& monitor_;
  const Parameters& parameters_;
  Process& process_;
  EventLoop& loop_;
  std::string path_;
  SimulatedDisk disk_;
  SimulatedMapState map_state_;
  DirectoryLabel label_;
  bool is_full_ = false;
  bool is_mounted_ = true;
  bool is_configured_ = true;
  bool was_missing_ = false;
  size_t damage_count_ = 0;
  Duration open_time_{};
  Duration write_fault_end_time_ = Duration::min();
  std::set<StoreId> used_store_ids_;  // Of the stores that have held replicas.
  std::unique_ptr<Store> store_;
  std::unique_ptr<TrackedStore> tracked_store_;
};

}  // namespace remora::sim
