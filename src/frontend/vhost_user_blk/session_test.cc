#include "frontend/vhost_user_blk/session.h"

#include <gtest/gtest.h>

#include <future>

#include "frontend/vhost_user_blk/testing/test_client.h"
#include "frontend/vhost_user_blk/testing/test_server.h"

namespace remora::vhost {
namespace {

class SessionReleaseTest : public testing::Test {
 protected:
  SessionReleaseTest() {
    auto [client_socket, server_socket] = open_socket_pair().value();
    server_socket.set_closer(descriptor_queue);
    session.emplace(*server.reactor, server.context, /*registry=*/nullptr,
                    ConnectionRecord::create(share_descriptor(std::move(server_socket))).value(),
                    budget);
    client.connect(std::move(client_socket));
  }

  void expect_wait_while_queue_is_full(const std::function<void(Callback<void()>)>& submit_task) {
    std::promise<void> unblocking;
    submit_task([future = unblocking.get_future()] { future.wait(); });
    for (size_t count = 1; count < ReleaseQueue::kMaxTaskCount; ++count) submit_task([] {});
    client.send_memory_table();
    client.send(TestClient::make_message(RequestType::kGetFeatures));
    server.run_iterations();
    ASSERT_TRUE(session->is_connected());
    ASSERT_FALSE(client.try_receive().value().has_value());
    unblocking.set_value();
    EXPECT_TRUE(client.receive().ok());
  }

  TestServer server;
  const std::shared_ptr<ReleaseQueue> descriptor_queue = ReleaseQueue::create();
  const std::shared_ptr<MappingBudget> budget = MappingBudget::create();
  std::optional<Session> session;
  TestClient client{{}, [this] { server.run_iterations(1); }};
};

TEST_F(SessionReleaseTest, MessagesWaitForDelayedCloses) {
  expect_wait_while_queue_is_full(
      [&](Callback<void()> task) { descriptor_queue->submit_task(std::move(task)); });
}

TEST_F(SessionReleaseTest, MessagesWaitForDelayedRemovalsOfMappings) {
  expect_wait_while_queue_is_full(
      [&](Callback<void()> task) { budget->release_after(std::move(task), /*size_bytes=*/0); });
}

}  // namespace
}  // namespace remora::vhost
