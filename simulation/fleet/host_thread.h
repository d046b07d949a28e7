#pragma once

#include <future>
#include <map>
#include <string>
#include <thread>
#include <vector>

#include "etcd/test_cluster.h"
#include "simulation/fleet/options.h"
#include "simulation/hosts/simulated_fleet.h"

namespace remora::fleet {

// Returns the names of the hosts. Host `index` is in domain `index % domain_count`.
std::vector<std::string> make_host_names(const FleetOptions& options);

std::vector<std::string> list_domain_hosts(const FleetOptions& options, int domain_index);
DataRates get_data_rates(double acceleration);

// Runs the simulated hosts on one reactor thread. As real hosts do, each has its own certificate,
// TLS listener and etcd connections. Thread-safe.
class HostThread {
 public:
  // The hosts start stopped.
  HostThread(const FleetOptions& options, const TestCluster& etcd);
  ~HostThread();

  void start_host(const std::string& name);
  void stop_host(const std::string& name);
  absl::StatusOr<Revision> read_etcd_revision();

  // Returns function(SimulatedFleet&), which runs on the reactor thread and delays every host.
  template <class Function>
  auto call(Function function) {
    std::packaged_task task([&] { return function(*fleet_); });
    auto result = task.get_future();
    reactor_->post(std::move(task));
    return result.get();
  }

 private:
  struct HostResources {
    TlsFiles files;
    std::vector<std::string> etcd_endpoints;
    std::unique_ptr<Network> network;
    std::unique_ptr<KeyValueStore> key_values;  // Null while the host is stopped.
  };

  std::string listen_address_;
  std::unique_ptr<Reactor> reactor_;
  std::unique_ptr<KeyValueStore> key_values_;  // The DataModel's.
  std::map<std::string, HostResources> hosts_;
  std::optional<SimulatedFleet> fleet_;
  std::thread thread_;
};

}  // namespace remora::fleet
