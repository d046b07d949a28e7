#pragma once

#include <memory>
#include <set>

#include "node/node.h"
#include "sim/checkers/tracked_store.h"
#include "sim/guest.h"
#include "sim/parameters.h"
#include "store/simulated_map_database.h"

namespace remora::sim {

// Everything on a host's device.
struct StorageSnapshot {
  DiskImage image;
  decltype(SimulatedMapState::rows) map_rows;
};

// One machine, which runs the production store and Node. Process::crash() stops them.
class Host {
 public:
  Host(Environment& environment, VolumeMonitor& monitor, const Parameters& parameters,
       size_t index);
  ~Host();

  // Starts the daemon, unless it runs or the host is lost. A daemon that fails to start exits and
  // is started again.
  void start_daemon();
  // Crashes the host for good.
  void lose_host();
  // A lost host returns with an empty device.
  void replace_host();
  bool is_lost() const { return is_lost_; }
  // Null until the daemon answers requests.
  Store* get_store() { return is_ready_ ? store_.get() : nullptr; }

  const std::string& get_name() const { return process_.get_name(); }
  Process& get_process() { return process_; }
  const std::string& get_domain() const { return domain_; }
  SimulatedDisk& get_disk() { return disk_; }
  SimulatedKeyValueStore& get_key_values() { return key_values_; }
  const std::map<AttachmentId, Guest*>& get_guests() const { return exporter_.get_guests(); }

  // Both daemons are stopped.
  void swap_addresses(Host& other) { std::swap(address_, other.address_); }
  void set_full(bool is_full) { is_full_ = is_full; }
  void set_failure_probability(double probability);
  // From now on the store may lose durable data, and once more its id.
  void mark_storage_damaged() { ++damage_count_; }
  bool is_storage_damaged() const { return damage_count_ > 0; }
  // Checks that the host has replaced no more stores than faults have damaged.
  void check_store_id();
  StorageSnapshot take_snapshot();
  // The daemon is stopped.
  void restore_snapshot(StorageSnapshot snapshot);

 private:
  void start_node();
  void handle_start_failure(const absl::Status& status);
  void check_recovery();
  void stop_daemon();

  Environment& environment_;
  VolumeMonitor& monitor_;
  const Parameters& parameters_;
  std::string domain_;
  std::string address_;
  Process process_;
  SimulatedDisk disk_;
  SimulatedMapState map_state_;
  SimulatedNetwork network_;
  SimulatedKeyValueStore key_values_;
  GuestExporter exporter_;
  bool is_full_ = false;
  bool is_lost_ = false;
  bool is_ready_ = false;
  size_t damage_count_ = 0;
  std::set<StoreId> used_store_ids_;  // Of the stores that have held replicas.

  std::unique_ptr<Store> store_;
  std::unique_ptr<TrackedStore> tracked_store_;
  std::unique_ptr<Node> node_;
};

}  // namespace remora::sim
