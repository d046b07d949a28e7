#include "sim_io/simulated_network.h"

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
    client_.attach_stream(client_network_.connect(listener_->get_address(), peer_name));
    scheduler_.run_until_idle();
  }

  Scheduler scheduler_{1};
  NetworkFabric fabric_{scheduler_, {.window_bytes = 1000, .split_probability = 0.7}};
  Process client_process_{scheduler_, "client"};
  Process server_process_{scheduler_, "server"};
  SimulatedNetwork client_network_{fabric_, client_process_, PeerRole::kHypervisor};
  SimulatedNetwork server_network_{fabric_, server_process_, PeerRole::kHost};
  Receiver client_;
  Receiver server_;
  std::unique_ptr<Listener> listener_ = *server_network_.listen(
      "10.0.0.1:0",
      [this](std::unique_ptr<Stream> stream) { server_.attach_stream(std::move(stream)); });
};

TEST_F(SimulatedNetworkTest, PausedInputAppliesBackpressureAndLosesNothing) {
  connect_client();
  std::string text;
  while (text.size() < 50'000) text += static_cast<char>(client_process_.draw_random());
  server_.stream->pause_input();
  client_.write_text(text);
  scheduler_.run_until_idle();
  EXPECT_EQ(client_.stream->get_queued_bytes(), 49'000);
  server_.stream->resume_input();
  scheduler_.run_until_idle();
  EXPECT_EQ(server_.received, text);
  EXPECT_EQ(server_.stream->get_peer().role, PeerRole::kHypervisor);
}

TEST_F(SimulatedNetworkTest, DestructionDeliversQueuedOutputThenCloses) {
  connect_client();
  client_.write_text("ab");
  client_.stream.reset();
  scheduler_.run_until_idle();
  EXPECT_EQ(server_.received, "ab");
  EXPECT_TRUE(server_.is_closed);
}

TEST_F(SimulatedNetworkTest, BlockedLinkDelaysOneDirection) {
  connect_client();
  fabric_.block_link("client", "server");
  client_.write_text("ab");
  server_.write_text("cd");
  scheduler_.run_until_idle();
  EXPECT_EQ(server_.received, "");
  EXPECT_EQ(client_.received, "cd");
  fabric_.heal_partitions();
  scheduler_.run_until_idle();
  EXPECT_EQ(server_.received, "ab");
}

TEST_F(SimulatedNetworkTest, RefusesAServerWithAnotherName) {
  connect_client("other");
  EXPECT_TRUE(client_.is_closed);
  EXPECT_EQ(server_.stream, nullptr);
}

TEST_F(SimulatedNetworkTest, PowerLossIsNoticedOnlyAfterAWrite) {
  connect_client();
  server_process_.crash(CrashKind::kPowerLoss);
  server_.stream.reset();
  scheduler_.run_until_idle();
  EXPECT_FALSE(client_.is_closed);
  client_.write_text("ab");
  scheduler_.run_until_idle();
  EXPECT_TRUE(client_.is_closed);
}

TEST_F(SimulatedNetworkTest, ResetClosesBothEnds) {
  connect_client();
  fabric_.reset_streams("server", "client");
  scheduler_.run_until_idle();
  EXPECT_TRUE(client_.is_closed && server_.is_closed);
}

}  // namespace
}  // namespace remora::sim
