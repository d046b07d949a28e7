#include "frontend/nbd/server.h"

#include <gtest/gtest.h>

#include <list>

#include "frontend/nbd/testing/test_client.h"

namespace remora::nbd {
namespace {

TEST(NbdServerTest, UriIsPercentEncoded) {
  EXPECT_EQ(format_uri("x?y", "/a b&c%\xc3\xa9/0000000000000abc.sock"),
            "nbd+unix:///x%3Fy?socket=/a%20b%26c%25%C3%A9/0000000000000abc.sock");
}

TEST(NbdServerTest, LimitsConnectionCount) {
  TestExport server;
  std::list<TestClient> clients;
  while (clients.size() < Server::kMaxConnectionCount) {
    clients.emplace_back(server, TestClient::ReplyMode::kSimple);
  }
  EXPECT_TRUE(TestClient(server).wait_for_close());
  EXPECT_EQ(server.volume->get_connection_count(), Server::kMaxConnectionCount);
  clients.pop_front();
  server.scheduler.run_until_idle();
  EXPECT_EQ(TestClient(server, TestClient::ReplyMode::kSimple).run_request(Command::kFlush).error,
            ErrorCode::kNone);
}

void close_connections_with_reads(TestExport& server) {
  server.device.is_paused = true;
  for (size_t count = 0; count < Server::kMaxConnectionCount; ++count) {
    TestClient closed_client(server, TestClient::ReplyMode::kSimple);
    closed_client.send_request(Command::kRead, 0, 512);
    server.scheduler.run_until_idle();
  }
  server.scheduler.run_until_idle();
}

TEST(NbdServerTest, ClosedConnectionsWithReadsDelayANewOneAndDoNotCloseIt) {
  TestExport server;
  close_connections_with_reads(server);
  TestClient client(server, TestClient::ReplyMode::kSimple);
  client.send_request(Command::kRead, 0, 512);
  server.scheduler.run_until_idle();
  EXPECT_EQ(server.device.get_pending_count(), Server::kMaxConnectionCount);
  server.device.resume();
  EXPECT_EQ(client.receive_reply().error, ErrorCode::kNone);
}

// The reads may wait for a repeated write, and that for the space that a discard frees.
TEST(NbdServerTest, ClosedConnectionsWithReadsDelayNoMutation) {
  TestExport server;
  close_connections_with_reads(server);
  TestClient client(server, TestClient::ReplyMode::kSimple);
  client.send_request(Command::kTrim, 0, 512);
  server.scheduler.run_until_idle();
  EXPECT_EQ(server.device.get_pending_count(), Server::kMaxConnectionCount + 1);
}

}  // namespace
}  // namespace remora::nbd
