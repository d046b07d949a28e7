#include "node/peer_connector.h"

#include "metadata/encoding.h"
#include "metadata/keys.h"
#include "rpc/testing/rpc_fixture.h"
#include "simulation/io/simulated_key_value_store.h"

namespace remora {
namespace {

class PeerConnectorTest : public rpc::RpcFixture {
 protected:
  void register_host(const std::string& name, const std::string& address) {
    proto::HostRecord record;
    record.set_address(address);
    ASSERT_TRUE(
        etcd.execute({.puts = {{metadata::get_host_key(name), metadata::encode_value(record)}}})
            .ok());
  }

  sim::KeyValueService etcd{scheduler};
  sim::SimulatedKeyValueStore store{etcd, client_process};
  metadata::HostDirectory directory{store, [] {}};
  rpc::HostChannels channels{client_process, client_network, [this](const std::string& name) {
                               return directory.get_address(name);
                             }};
  PeerConnector connector{client_process, directory, channels, "host0"};
};

TEST_F(PeerConnectorTest, ConnectsToANewHostOnceAndAgainAfterItsRestart) {
  register_host("down", "10.0.0.9:7000");
  scheduler.run_for(1s);
  register_host("host1", listener->get_address());
  scheduler.run_for(1s);
  EXPECT_EQ(connection_count, 1);

  server.emplace();
  scheduler.run_for(1s);
  EXPECT_EQ(connection_count, 2);

  // A call uses that connection.
  channels.get_channel("host1").call_raw(rpc::kRead, {}, 1s, [](const auto&, rpc::Payload) {});
  scheduler.run_for(1s);
  EXPECT_EQ(connection_count, 2);
}

TEST_F(PeerConnectorTest, KeepsALimitedNumberOfConnectionsInALargeCluster) {
  for (size_t index = 0; index < 3 * PeerConnector::kMaxPeerCount; ++index) {
    register_host(fmt::format("host{}", index), "");
  }
  std::set<std::string> peers;
  rpc::HostChannels counted_channels(client_process, client_network, [&](const std::string& name) {
    peers.insert(name);
    return std::string();
  });
  const PeerConnector last_connector(client_process, directory, counted_channels, "host95");
  scheduler.run_for(30s);
  EXPECT_EQ(peers.size(), PeerConnector::kMaxPeerCount);
  EXPECT_TRUE(peers.contains("host0"));
}

}  // namespace
}  // namespace remora
