#include "simulation/fleet/host_thread.h"

#include <algorithm>

#include "network/tls_network.h"

namespace remora::fleet {

std::vector<std::string> make_host_names(const FleetOptions& options) {
  std::vector<std::string> names(options.host_count);
  for (int index = 0; index < options.host_count; ++index) {
    names[index] = fmt::format("host{}", index);
  }
  return names;
}

std::vector<std::string> list_domain_hosts(const FleetOptions& options, int domain_index) {
  const std::vector<std::string> names = make_host_names(options);
  std::vector<std::string> hosts;
  for (int index = domain_index; index < options.host_count; index += options.domain_count) {
    hosts.push_back(names[index]);
  }
  return hosts;
}

DataRates get_data_rates(double acceleration) {
  return {kCopyBytesPerSecond * acceleration, kChangeBytesPerSecond * acceleration};
}

HostThread::HostThread(const FleetOptions& options, const TestCluster& etcd)
    : listen_address_(etcd.get_ip_address() + ":0"),
      reactor_(Reactor::create({.poll_duration = Duration::zero()}).value()) {
  const std::vector<std::string> names = make_host_names(options);
  for (const std::string& name : names) {
    HostResources& host = hosts_[name];
    host.files = etcd.get_authority().issue({name, PeerRole::kHost, {}});
    host.etcd_endpoints = etcd.get_endpoints();
    host.network = create_network(*reactor_, host.files).value();
  }
  key_values_ = connect_etcd(*reactor_, etcd.get_endpoints(), hosts_.begin()->second.files);
  fleet_.emplace(*reactor_, *key_values_, get_data_rates(options.acceleration));
  for (int index = 0; index < options.host_count; ++index) {
    fleet_->get_data().add_host(names[index], fmt::format("rack{}", index % options.domain_count),
                                kStoresPerHost,
                                options.volumes_per_host * kCapacityBytesPerGuest / kStoresPerHost);
  }
  thread_ = std::thread([this] { reactor_->run(); });
}

HostThread::~HostThread() {
  reactor_->stop();
  thread_.join();
}

void HostThread::start_host(const std::string& name) {
  call([&](SimulatedFleet& fleet) {
    HostResources& host = hosts_.at(name);
    host.key_values = connect_etcd(*reactor_, host.etcd_endpoints, host.files);
    fleet.start_host(name, listen_address_, {*reactor_, *host.network, *host.key_values});
  });
}

void HostThread::stop_host(const std::string& name) {
  call([&](SimulatedFleet& fleet) {
    fleet.stop_host(name);
    hosts_.at(name).key_values.reset();
  });
}

absl::StatusOr<Revision> HostThread::read_etcd_revision() {
  std::promise<absl::StatusOr<TransactionResult>> promise;
  auto future = promise.get_future();
  call([&](SimulatedFleet& /*fleet*/) {
    key_values_->commit({}, [promise = std::move(promise)](auto result) mutable {
      promise.set_value(std::move(result));
    });
  });
  const absl::StatusOr<TransactionResult> result = future.get();
  if (!result.ok()) return result.status();
  return result->revision;
}

}  // namespace remora::fleet
