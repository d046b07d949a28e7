#include "simulation/io/simulated_network.h"

#include <gmock/gmock.h>

namespace remora::sim {
namespace {

struct Receiver : StreamHandler {
  void attach_stream(std::unique_ptr<Stream> new_stream) {
    stream = std::move(new_stream);
    stream->start(*this);
  }
  void write_text(std::string_view text) const { stream->write(std::as_bytes(std::span(text))); }
  // Consumes an even count of bytes, which leaves input to be presented again.
  size_t handle_input(Bytes input) override {
    const size_t size_bytes = input.size() / 2 * 2;
    received.append(reinterpret_cast<const char*>(input.data()), size_bytes);
    return size_bytes;
  }
  void handle_close(absl::Status /*reason*/) override { is_closed = true; }

  std::unique_ptr<Stream> stream;
  std::string received;
  bool is_closed = false;
};

class SimulatedNetworkTest : public ::testing::Test {
 protected:
  void connect_client(const std::string& peer_name = "server") {
    client.attach_stream(client_network.connect(listener->get_address(), peer_name));
    scheduler.run_until_idle();
  }

  Scheduler scheduler{1};
  NetworkFabric fabric{scheduler, {.window_bytes = 1000, .split_probability = 0.7}};
  Process client_process{scheduler, "client"};
  Process server_process{scheduler, "server"};
  SimulatedNetwork client_network{fabric, client_process, PeerRole::kHypervisor};
  SimulatedNetwork server_network{fabric, server_process, PeerRole::kHost};
  Receiver client;
  Receiver server;
  std::unique_ptr<Listener> listener = *server_network.listen(
      "10.0.0.1:0",
      [this](std::unique_ptr<Stream> stream) { server.attach_stream(std::move(stream)); });
};

TEST_F(SimulatedNetworkTest, PausedInputAppliesBackpressureAndLosesNothing) {
  connect_client();
  std::string text;
  while (text.size() < 50'000) text += static_cast<char>(client_process.draw_random());
  server.stream->pause_input();
  client.write_text(text);
  scheduler.run_until_idle();
  EXPECT_EQ(client.stream->get_queued_bytes(), 49'000);
  server.stream->resume_input();
  scheduler.run_until_idle();
  EXPECT_EQ(server.received, text);
  EXPECT_EQ(server.stream->get_peer().role, PeerRole::kHypervisor);
}

TEST_F(SimulatedNetworkTest, DestructionDeliversQueuedOutputThenCloses) {
  connect_client();
  client.write_text("ab");
  client.stream.reset();
  scheduler.run_until_idle();
  EXPECT_EQ(server.received, "ab");
  EXPECT_TRUE(server.is_closed);
}

TEST_F(SimulatedNetworkTest, BlockedLinkDelaysOneDirection) {
  connect_client();
  fabric.block_link("client", "server");
  client.write_text("ab");
  server.write_text("cd");
  scheduler.run_until_idle();
  EXPECT_EQ(server.received, "");
  EXPECT_EQ(client.received, "cd");
  fabric.heal_partitions();
  scheduler.run_until_idle();
  EXPECT_EQ(server.received, "ab");
}

TEST_F(SimulatedNetworkTest, RefusesAServerWithAnotherName) {
  connect_client("other");
  EXPECT_TRUE(client.is_closed);
  EXPECT_EQ(server.stream, nullptr);
}

TEST_F(SimulatedNetworkTest, PowerLossIsNoticedOnlyAfterAWrite) {
  connect_client();
  server_process.crash(CrashKind::kPowerLoss);
  server.stream.reset();
  scheduler.run_until_idle();
  EXPECT_FALSE(client.is_closed);
  client.write_text("ab");
  scheduler.run_until_idle();
  EXPECT_TRUE(client.is_closed);
}

TEST_F(SimulatedNetworkTest, StalledOutputArrivesAfterItsSenderAborted) {
  connect_client();
  fabric.stall_streams("client", "server", 5s);
  client.write_text("ab");
  scheduler.run_for(1s);
  fabric.abort_streams("client", "server");
  scheduler.run_for(1s);
  EXPECT_TRUE(client.is_closed);
  EXPECT_EQ(server.received, "");
  scheduler.run_until_idle();
  EXPECT_EQ(server.received, "ab");
}

TEST_F(SimulatedNetworkTest, ResetClosesBothEnds) {
  connect_client();
  fabric.reset_streams("server", "client");
  scheduler.run_until_idle();
  EXPECT_TRUE(client.is_closed && server.is_closed);
}

}  // namespace
}  // namespace remora::sim
