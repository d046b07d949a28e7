// For tests: a FakeCluster with one placement instance, and the commands that an operator sends.
#pragma once

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "simulation/placement/fake_cluster.h"

namespace remora::placement {

// Any change of the product shifts the random draws, so a test must pass with every seed. Check a
// new one with several values of --gtest_random_seed.
inline uint64_t get_test_seed() { return 1 + GTEST_FLAG_GET(random_seed); }

class ServiceFixture : public ::testing::Test, protected FakeCluster {
 protected:
  ServiceFixture() : FakeCluster(get_test_seed()) {
    spdlog::set_level(spdlog::level::err);
    start_instance("placement0");
    scheduler.run_for(100ms);
  }

  // Waits for the service's first polls, unless the test has delayed its watch. Otherwise the
  // members of the next volumes would depend on which hosts had answered.
  void add_hosts(int count, uint64_t store_bytes = kMaxVolumeBytes, int store_count = 1) {
    for (int added_count = 0; added_count < count; ++added_count) {
      add_host(fmt::format("host{}", hosts.size()), std::to_string(hosts.size()), store_count,
               store_bytes);
    }
    scheduler.run_for(200ms);
  }

  absl::Status create_volume(const std::string& name, const std::string& host = "",
                             uint64_t size_bytes = kGiB) {
    proto::CreateVolumeRequest request;
    request.set_name(name);
    request.set_host(host);
    request.set_size_bytes(size_bytes);
    return call(rpc::kCreateVolume, request).status();
  }

  // Calls a method whose request has a volume's name, and possibly a host.
  template <class Request, class Response>
  absl::StatusOr<Response> call_on_volume(const rpc::Method<Request, Response>& method,
                                          const std::string& name, const std::string& host = "") {
    Request request;
    request.set_name(name);
    if constexpr (requires { request.set_host(host); }) request.set_host(host);
    return call(method, request);
  }

  // Creates a volume, which the hosts treat as fully written, and attaches it to `host`.
  void add_guest(const std::string& name, const std::string& host, uint64_t size_bytes = kGiB) {
    ASSERT_TRUE(create_volume(name, host, size_bytes).ok());
    ASSERT_TRUE(call_on_volume(rpc::kAttachVolume, name, host).ok());
  }

  proto::ClusterStatus get_status() { return call(rpc::kGetClusterStatus, {}).value(); }
  uint64_t get_copied_bytes() { return fleet.get_data().get_copied_bytes(); }

  void drain_host(const std::string& host) {
    proto::SetHostDrainingRequest request;
    request.set_host(host);
    request.set_is_draining(true);
    ASSERT_TRUE(call(rpc::kSetHostDraining, request).ok());
  }

  proto::HostStatus get_host_status(const std::string& host) {
    proto::ListHostsRequest request;
    request.set_host(host);
    return call(rpc::kListHosts, request)->hosts(0);
  }

  proto::VolumeRecord get_record(const std::string& name) const {
    const KeyValue entry = etcd.read(metadata::get_volume_name_key(name));
    return read_volume(metadata::decode_value<proto::VolumeName>(entry)->volume_id()).record;
  }

  std::vector<std::string> list_hosts(const std::string& name,
                                      proto::Role role = proto::ROLE_FULL) const {
    const proto::VolumeRecord record = get_record(name);
    std::vector<std::string> names;
    for (const proto::Member& member : record.members()) {
      if (member.role() == role) names.push_back(member.host());
    }
    return names;
  }

  bool is_leading(const std::string& instance) { return call(rpc::kListHosts, {}, instance).ok(); }
  sim::SimulatedKeyValueStore& get_store() { return instances.at("placement0").store; }

  void expect_no_change() {
    const Revision revision = etcd.get_revision();
    scheduler.run_for(60s);
    EXPECT_EQ(etcd.get_revision(), revision);
  }
};

}  // namespace remora::placement
