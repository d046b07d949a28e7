#include "frontend/nbd/volume_budget.h"

#include <gtest/gtest.h>

#include <deque>

#include "frontend/nbd/testing/test_client.h"

namespace remora::nbd {
namespace {

class VolumeBudgetTest : public testing::Test {
 protected:
  VolumeBudgetTest() {
    server.fabric.get_options().split_probability = 0;
    device.is_paused = true;
  }

  // Uses a new connection.
  TestClient& send_reads(size_t read_count, uint32_t length_bytes) {
    TestClient& client = clients.emplace_back(server, TestClient::ReplyMode::kSimple);
    while (read_count-- > 0) client.send_request(Command::kRead, 0, length_bytes);
    server.scheduler.run_until_idle();
    return client;
  }

  TestExport server{kMaxPayloadBytes};
  MemoryDevice& device = server.device;
  std::deque<TestClient> clients;
};

TEST_F(VolumeBudgetTest, LimitsTheRequestsOfAllConnections) {
  for (int index = 0; index < 5; ++index) send_reads(kMaxRequestsInFlight, 512);
  EXPECT_EQ(device.request_count, VolumeBudget::kLimit.request_count + 3);
  device.resume();
  server.scheduler.run_until_idle();
  EXPECT_EQ(device.request_count, 5 * kMaxRequestsInFlight);
}

TEST_F(VolumeBudgetTest, UnreadRepliesBlockOnlyLargeRequestsUntilTheirConnectionCloses) {
  for (int index = 0; index < 4; ++index)
    send_reads(1, kMaxPayloadBytes).get_stream().pause_input();
  device.resume();
  EXPECT_EQ(send_reads(1, 4096).receive_reply().payload.size(), 4096);
  EXPECT_EQ(device.request_count, 3);
  clients.pop_front();
  server.scheduler.run_until_idle();
  EXPECT_EQ(device.request_count, 4);
}

TEST_F(VolumeBudgetTest, CountsWritesWhosePayloadIsIncomplete) {
  for (int index = 0; index < 2; ++index) {
    send_reads(0, 0).send_bytes(
        encode_struct(RequestHeader{.command = Command::kWrite, .length_bytes = kMaxPayloadBytes}));
  }
  send_reads(1, kMiB);
  EXPECT_EQ(device.request_count, 0);
  clients.pop_front();
  server.scheduler.run_until_idle();
  EXPECT_EQ(device.request_count, 1);
}

TEST_F(VolumeBudgetTest, SmallerRequestsDoNotStarveALargeOne) {
  send_reads(20, kMiB);
  send_reads(20, kMiB);
  send_reads(1, kMaxPayloadBytes);
  send_reads(20, kMiB);
  EXPECT_EQ(device.request_count, 40);
  device.resume();
  server.scheduler.run_until_idle();
  EXPECT_EQ(device.request_count, 61);
}

}  // namespace
}  // namespace remora::nbd
