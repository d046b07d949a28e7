#include "base/network_address.h"

#include <gtest/gtest.h>

namespace remora {
namespace {

TEST(NetworkAddressTest, HasOneSpellingForEachAddress) {
  EXPECT_EQ(canonicalize_address("[0:0:0:0:0:0:0:1]:7400"), "[::1]:7400");
  EXPECT_EQ(canonicalize_address("[FD00::00A]:07400"), "[fd00::a]:7400");
  EXPECT_EQ(canonicalize_address("10.0.0.1:00"), "10.0.0.1:0");
  EXPECT_EQ(canonicalize_address("Etcd.Test:2379"), "etcd.test:2379");
  EXPECT_EQ(canonicalize_address(""), "");
  EXPECT_EQ(canonicalize_host("FD00:0::A"), "[fd00::a]");
}

}  // namespace
}  // namespace remora
