#include "frontend/nbd/nbd_exporter.h"

#include <gtest/gtest.h>

#include <list>

#include "frontend/nbd/testing/test_client.h"

namespace remora::nbd {
namespace {

TEST(NbdExporterTest, UriIsPercentEncoded) {
  TestExport server;
  EXPECT_EQ(server.volume->get_uri(), "nbd+unix:///db?socket=/run/0000000000000001.sock");
  const auto volume = create_nbd_exporter(server.process, server.network, "/a b&c%\xc3\xa9")
                          ->create_export("x?y", AttachmentId(0xabc), server.device);
  EXPECT_EQ(volume.value()->get_uri(),
            "nbd+unix:///x%3Fy?socket=/a%20b%26c%25%C3%A9/0000000000000abc.sock");
}

TEST(NbdExporterTest, LimitsConnectionCount) {
  TestExport server;
  std::list<TestClient> clients;
  while (clients.size() < kMaxNbdConnections) {
    clients.emplace_back(server, TestClient::ReplyMode::kSimple);
  }
  EXPECT_TRUE(TestClient(server).wait_for_close());
  EXPECT_EQ(server.volume->get_connection_count(), kMaxNbdConnections);
  clients.pop_front();
  server.scheduler.run_until_idle();
  EXPECT_EQ(TestClient(server, TestClient::ReplyMode::kSimple).run_request(Command::kFlush).error,
            ErrorCode::kNone);
}

}  // namespace
}  // namespace remora::nbd
