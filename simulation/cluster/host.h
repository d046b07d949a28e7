#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "node/node.h"
#include "simulation/cluster/device.h"
#include "simulation/cluster/guest.h"
#include "simulation/io/thread_loop.h"

namespace remora::sim {

// One machine, which runs the production stores and Node. Process::crash() stops them.
class Host {
 public:
  Host(Environment& environment, VolumeMonitor& monitor, const Parameters& parameters,
       size_t index);
  ~Host();

  // Starts the daemon, unless it runs or the host is lost. A daemon that fails to start exits and
  // is started again.
  void start_daemon();
  // A clean shutdown, as on SIGTERM, which ends in Process::crash().
  void shut_down_daemon();
  // Crashes the host for good.
  void lose_host();
  // A lost host returns with empty devices.
  void replace_host();
  // An absent host is down, and keeps its devices.
  void set_absent(bool is_absent);
  bool is_lost() const { return is_lost_; }
  // True if the daemon answers requests, and has a store in service on every device and no other.
  bool is_in_service() const;
  // Returns the report of a store whose failure contains `text`.
  std::optional<proto::StoreReport> find_store_failure(const std::string& text) const;
  // For these two, the daemon runs.
  std::vector<proto::StoreReport> make_store_reports() const { return node_->make_store_reports(); }
  void collect_statistics(ResultCallback<proto::HostStatistics> done) const {
    node_->collect_statistics(std::move(done));
  }
  // Null unless that store is open.
  Device* find_device(StoreId store_id);

  const std::string& get_name() const { return process_.get_name(); }
  const std::string& get_address() const { return address_; }
  Process& get_process() { return process_; }
  const std::string& get_domain() const { return domain_; }
  const std::vector<std::unique_ptr<Device>>& get_devices() const { return devices_; }
  Device& get_device(size_t index = 0) { return *devices_.at(index); }
  SimulatedKeyValueStore& get_key_values() { return key_values_; }
  const std::map<AttachmentId, Guest*>& get_guests() const { return exporter_.get_guests(); }

  // Both daemons are stopped.
  void swap_addresses(Host& other) { std::swap(address_, other.address_); }
  bool is_storage_damaged() const;
  bool has_restarted() const { return has_restarted_; }
  bool may_lack_restart_evidence() const {
    return may_lack_restart_evidence_ || is_storage_damaged();
  }

 private:
  void handle_start_failure(const absl::Status& status);
  void stop_daemon();

  Environment& environment_;
  const Parameters& parameters_;
  std::string domain_;
  std::string address_;
  Process process_;
  ThreadLoop bulk_loop_{process_};
  std::deque<ThreadLoop> io_loops_;
  std::vector<std::unique_ptr<Device>> devices_;
  SimulatedNetwork network_;
  SimulatedKeyValueStore key_values_;
  GuestExporter exporter_;
  ProcessIds process_ids_;
  std::vector<StoreWatermark> acknowledged_watermarks_;
  std::vector<RestartProof> restart_proofs_;
  bool is_lost_ = false;
  bool is_absent_ = false;
  bool is_ready_ = false;
  bool has_restarted_ = false;
  bool may_lack_restart_evidence_ = false;
  bool has_served_ = false;  // At one of its crashes, it was in service.
  absl::Status last_start_status_;
  Node::StartKind next_start_kind_ = Node::StartKind::kBoot;
  std::unique_ptr<Node> node_;
};

}  // namespace remora::sim
