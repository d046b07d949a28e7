// The placement service over simulated I/O, with the hosts of simulation/hosts.
// By default their guests write nothing, and their copies finish at once.
#pragma once

#include <optional>
#include <set>

#include "base/check.h"
#include "metadata/keys.h"
#include "metadata/volume_records.h"
#include "placement/placement_service.h"
#include "placement/planning/planner.h"
#include "proto/admin.pb.h"
#include "rpc/channel.h"
#include "simulation/hosts/simulated_fleet.h"
#include "simulation/io/simulated_key_value_store.h"
#include "simulation/io/simulated_network.h"

namespace remora::placement {

class FakeCluster {
 public:
  static constexpr Duration kReplacementDelay = 10s;

  struct Daemon {
    Daemon(FakeCluster& cluster, const std::string& name, PeerIdentity identity)
        : process(cluster.scheduler, name),
          network(cluster.fabric, process, std::move(identity)),
          store(cluster.etcd, process) {}

    sim::Process process;
    sim::SimulatedNetwork network;
    sim::SimulatedKeyValueStore store;
  };

  struct Instance : Daemon {
    using Daemon::Daemon;
    std::optional<PlacementService> service;
  };

  explicit FakeCluster(uint64_t seed = 1) : scheduler(seed) {
    etcd.add_observer(std::bind_front(&FakeCluster::count_internal_attachments, this));
    update_model();
  }

  // Starts the instance, or restarts it after a crash.
  Instance& start_instance(const std::string& name) {
    Instance& instance =
        instances
            .try_emplace(name, *this, name, PeerIdentity{"placement", PeerRole::kAdministrator})
            .first->second;
    instance.process.crash();
    instance.service.reset();
    instance.process.restart();
    instance.service.emplace(instance.process, instance.network, instance.store,
                             PlacementOptions{.listen_address = name + ":1",
                                              .host_replacement_delay = replacement_delay,
                                              .control_plane = control_plane,
                                              .domain_groups = domain_groups});
    instance.service->start().IgnoreError();
    return instance;
  }

  // Returns once the host has registered.
  void add_host(const std::string& name, const std::string& domain, int store_count = 1,
                uint64_t store_capacity_bytes = kMaxVolumeBytes) {
    hosts.try_emplace(name, *this, name, PeerIdentity{name, PeerRole::kHost});
    fleet.get_data().add_host(name, domain, store_count, store_capacity_bytes);
    start_host(name);
  }

  void boot_host(const std::string& name) {
    Daemon& host = hosts.at(name);
    host.process.restart();
    fleet.start_host(name, name + ":1", {host.process, host.network, host.store});
  }

  // Returns once the host has registered its new boot.
  void start_host(const std::string& name) {
    const auto read_revision = [&] { return etcd.read(metadata::get_host_key(name)).revision; };
    const Revision previous_revision = read_revision();
    boot_host(name);
    REMORA_CHECK(scheduler.run_until([&] { return read_revision() != previous_revision; }));
  }

  void stop_host(const std::string& name) {
    hosts.at(name).process.crash();
    fleet.stop_host(name);
  }

  template <class Request, class Response>
  absl::StatusOr<Response> call(const rpc::Method<Request, Response>& method,
                                const Request& request, const std::string& instance = "placement0",
                                Daemon* caller = nullptr) {
    if (caller == nullptr) caller = &client;
    rpc::Channel channel(caller->process, "placement",
                         [&] { return caller->network.connect(instance + ":1", "placement"); });
    std::optional<absl::StatusOr<Response>> result;
    channel.call(method, request, 50s, [&](auto response) { result = std::move(response); });
    return scheduler.run_until([&] { return result.has_value(); }) ? *result
                                                                   : absl::UnknownError("no reply");
  }

  metadata::VersionedVolume read_volume(uint64_t id) const {
    return *metadata::decode_versioned<proto::VolumeRecord>(
        etcd.read(metadata::get_volume_key(VolumeId(id))));
  }

  template <class Function>
  void change_volume(uint64_t id, Function change) {
    const metadata::VersionedVolume current = read_volume(id);
    proto::VolumeRecord next = current.record;
    change(next);
    etcd.execute(metadata::make_volume_transaction(current, &next)).IgnoreError();
  }

  sim::Scheduler scheduler;
  sim::NetworkFabric fabric{scheduler};
  sim::KeyValueService etcd{scheduler};
  Daemon client{*this, "client", {"client", PeerRole::kAdministrator}};
  std::map<std::string, Daemon> hosts;
  Duration replacement_delay =
      kReplacementDelay;  // These three apply to instances that start later.
  ControlPlaneLayout control_plane;
  DomainGroups domain_groups;
  std::map<std::string, Instance> instances;
  fleet::DataRates rates{.copy_bytes_per_second = 1024.0 * kGiB};
  fleet::SimulatedFleet fleet{client.process, client.store, rates};
  bool finishes_copies = true;
  std::set<std::string> isolated_hosts;  // They answer the placement service, but no owner.
  int internal_attachment_count = 0;

 private:
  // Applies the test's pauses and rates.
  void update_model() {
    for (const auto& [name, host] : hosts) {
      fleet.get_data().set_host_online(name, !host.process.is_paused() &&
                                                 !host.process.is_crashed() &&
                                                 !isolated_hosts.contains(name));
    }
    fleet.get_data().set_rates({finishes_copies ? rates.copy_bytes_per_second : 0,
                                rates.change_bytes_per_second, rates.step_interval});
    client.process.post(rates.step_interval, [this] { update_model(); });
  }

  void count_internal_attachments(const std::vector<KeyValue>& changes) {
    for (const KeyValue& change : changes) {
      const auto attachment = metadata::decode_value<proto::Attachment>(change);
      const bool is_attachment = change.key.find("/attachments/") != std::string::npos;
      if (is_attachment && attachment.ok() && attachment->is_internal())
        ++internal_attachment_count;
    }
  }
};

}  // namespace remora::placement
