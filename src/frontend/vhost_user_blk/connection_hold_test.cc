#include "frontend/vhost_user_blk/connection_hold.h"

#include <gtest/gtest.h>

#include "network/sockets.h"

namespace remora::vhost {
namespace {

TEST(ConnectionHoldTest, ConnectionOutlivesItsLastDescriptorUntilTheHoldEnds) {
  auto [client, server] = open_socket_pair().value();
  auto hold = ConnectionHold::create(share_descriptor(std::move(server))).value();
  EXPECT_TRUE(send_with_descriptors(client.get(), view_text("a"), {}).ok());
  const SharedDescriptor client_copy = hold->get_descriptor();
  hold.reset();
  EXPECT_FALSE(send_with_descriptors(client.get(), view_text("a"), {}).ok());
}

}  // namespace
}  // namespace remora::vhost
