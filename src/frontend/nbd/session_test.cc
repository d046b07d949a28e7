// Backpressure, disconnection, and ordering across connections.
#include "frontend/nbd/session.h"

#include <gtest/gtest.h>

#include "frontend/nbd/testing/test_client.h"

namespace remora::nbd {
namespace {

using ReplyMode = TestClient::ReplyMode;

class SessionTest : public testing::Test {
 protected:
  // Leaves a write of 'o' to sector 0 pending at the device.
  void start_old_write() {
    device.is_paused = true;
    client->send_request(Command::kWrite, 0, 512, 'o');
    scheduler.run_until_idle();
    ASSERT_EQ(device.get_pending_count(), 1);
  }

  // resume() completes the newest request first, so the old write would win unless the new one
  // waits for it.
  void expect_new_write_to_follow_old_write(TestClient& new_client) {
    scheduler.run_until_idle();
    EXPECT_EQ(device.get_pending_count(), 1);
    device.resume();
    EXPECT_EQ(new_client.receive_reply().error, ErrorCode::kNone);
    EXPECT_EQ(device.contents.substr(0, 512), std::string(512, 'n'));
  }

  TestExport server;
  sim::Scheduler& scheduler = server.scheduler;
  MemoryDevice& device = server.device;
  std::optional<TestClient> client{std::in_place, server, ReplyMode::kStructured};
};

TEST_F(SessionTest, RepliesInCompletionOrderAndFlushesAtOnce) {
  device.is_paused = true;
  const uint64_t first_cookie = client->send_request(Command::kWrite, 0, 512);
  const uint64_t second_cookie = client->send_request(Command::kRead, 512, 512);
  EXPECT_EQ(client->run_request(Command::kFlush).error, ErrorCode::kNone);
  device.resume();
  EXPECT_EQ(client->receive_reply().cookie, second_cookie);
  EXPECT_EQ(client->receive_reply().cookie, first_cookie);
}

TEST_F(SessionTest, LimitsRequestsInFlight) {
  constexpr size_t kRequestCount = 3 * kMaxRequestsInFlight;
  device.is_paused = true;
  for (size_t index = 0; index < kRequestCount; ++index) {
    client->send_request(Command::kWrite, index * 512, 512, 'w');
  }
  scheduler.run_until_idle();
  EXPECT_EQ(device.get_pending_count(), kMaxRequestsInFlight);
  device.resume();
  for (size_t index = 0; index < kRequestCount; ++index) client->receive_reply();
  EXPECT_EQ(device.contents.find('\0'), kRequestCount * 512);
}

TEST_F(SessionTest, LimitsBlockStatusRequestsInFlight) {
  device.is_paused = true;
  for (size_t index = 0; index < kMaxRequestsInFlight; ++index)
    client->send_request(Command::kBlockStatus, 0, 512);
  scheduler.run_until_idle();
  EXPECT_EQ(device.get_pending_count(), 8);
  device.resume();
  for (size_t index = 0; index < kMaxRequestsInFlight; ++index)
    ASSERT_EQ(client->receive_reply().error, ErrorCode::kNone);
}

TEST_F(SessionTest, LimitsBytesInFlightAndUnsentReplies) {
  constexpr size_t kMaxReadCount = kMaxBufferedBytes / kMiB;
  server.fabric.get_options().split_probability = 0;
  device.is_paused = true;
  client->get_stream().pause_input();
  for (size_t index = 0; index < 2 * kMaxReadCount; ++index) {
    client->send_request(Command::kRead, 0, kMiB);
  }
  scheduler.run_until_idle();
  EXPECT_EQ(device.request_count, kMaxReadCount);
  device.resume();
  scheduler.run_until_idle();
  EXPECT_EQ(device.request_count, kMaxReadCount);
  client->get_stream().resume_input();
  for (size_t index = 0; index < 2 * kMaxReadCount; ++index) {
    ASSERT_EQ(client->receive_reply().payload.size(), kMiB);
  }
}

TEST(SessionPayloadTest, TransfersMaximumPayload) {
  TestExport server(kMaxPayloadBytes);
  server.fabric.get_options().window_bytes = kMaxPayloadBytes / 4;
  TestClient client(server, ReplyMode::kSimple);
  std::string data;
  for (uint32_t index = 0; data.size() < kMaxPayloadBytes; ++index) {
    data += encode_integer(index) + std::string(1020, 'd');
  }
  client.send_request(Command::kFlush);
  client.send_bytes(
      encode_struct(RequestHeader{.command = Command::kWrite, .length_bytes = data.size()}) + data);
  EXPECT_EQ(client.receive_reply().error, ErrorCode::kNone);
  EXPECT_EQ(client.receive_reply().error, ErrorCode::kNone);
  EXPECT_TRUE(client.run_request(Command::kRead, 0, kMaxPayloadBytes).payload == data);
}

TEST_F(SessionTest, NewConnectionWaitsForClosedConnectionsWrite) {
  start_old_write();
  client.emplace(server, ReplyMode::kStructured);
  EXPECT_EQ(client->run_request(Command::kFlush).error, ErrorCode::kNone);
  client->send_request(Command::kWrite, 0, 512, 'n');
  expect_new_write_to_follow_old_write(*client);
}

TEST_F(SessionTest, NewConnectionWaitsForWriteBeforeDisconnectRequest) {
  start_old_write();
  client->send_request(Command::kDisconnect);
  TestClient new_client(server, ReplyMode::kSimple);
  new_client.send_request(Command::kWrite, 0, 512, 'n');
  expect_new_write_to_follow_old_write(new_client);
}

TEST_F(SessionTest, PartlyReceivedWriteOnOtherConnectionWaitsForClosedConnectionsWrite) {
  TestClient other_client(server, ReplyMode::kSimple);
  other_client.run_request(Command::kFlush);
  other_client.send_bytes(
      encode_struct(RequestHeader{.command = Command::kWrite, .length_bytes = 512}) + "n");
  start_old_write();
  client.reset();
  scheduler.run_until_idle();
  other_client.send_bytes(std::string(511, 'n'));
  expect_new_write_to_follow_old_write(other_client);
}

TEST_F(SessionTest, ClosedConnectionsReadDelaysNobody) {
  device.is_paused = true;
  client->send_request(Command::kRead, 0, 512);
  scheduler.run_until_idle();
  client.emplace(server, ReplyMode::kSimple);
  client->send_request(Command::kWrite, 0, 512);
  scheduler.run_until_idle();
  EXPECT_EQ(device.get_pending_count(), 2);
}

TEST_F(SessionTest, CloseDropsRequestsThatBackpressureHeld) {
  device.is_paused = true;
  for (size_t index = 0; index < kMaxRequestsInFlight; ++index) {
    client->send_request(Command::kRead, 0, 512);
  }
  client->send_request(Command::kWrite, 0, 512);
  scheduler.run_until_idle();
  client.emplace(server, ReplyMode::kSimple);
  device.resume();
  EXPECT_EQ(client->run_request(Command::kRead, 0, 512).payload, std::string(512, '\0'));
}

TEST_F(SessionTest, CloseDropsTruncatedWrite) {
  client->send_bytes(
      encode_struct(RequestHeader{.command = Command::kWrite, .length_bytes = 1024}) +
      std::string(1023, 'w'));
  scheduler.run_until_idle();
  client.reset();
  scheduler.run_until_idle();
  EXPECT_EQ(device.request_count, 0);
  EXPECT_EQ(server.volume->get_connection_count(), 0);
}

TEST_F(SessionTest, DisconnectRequestClosesAfterOutstandingReplies) {
  device.is_paused = true;
  client->send_request(Command::kRead, 0, kMiB);
  client->send_request(Command::kDisconnect);
  client->send_request(Command::kWrite, 0, 512);
  scheduler.run_until_idle();
  device.resume();
  EXPECT_TRUE(client->wait_for_close());
  EXPECT_EQ(client->receive_reply().payload.size(), kMiB);
  EXPECT_EQ(device.request_count, 1);
}

TEST_F(SessionTest, WrongMagicClosesOnlyThatConnection) {
  TestClient other_client(server, ReplyMode::kSimple);
  client->send_bytes(
      encode_struct(RequestHeader{.magic = 1, .command = Command::kTrim, .length_bytes = 512}));
  EXPECT_TRUE(client->wait_for_close());
  EXPECT_EQ(device.request_count, 0);
  EXPECT_EQ(other_client.run_request(Command::kWrite, 0, 512).error, ErrorCode::kNone);
}

TEST_F(SessionTest, DestroyedExportClosesConnectionsAndIgnoresCompletions) {
  start_old_write();
  server.volume.reset();
  device.resume();
  EXPECT_TRUE(client->wait_for_close());
  EXPECT_EQ(client->get_unread_bytes(), 0);
}

}  // namespace
}  // namespace remora::nbd
