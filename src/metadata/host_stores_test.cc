#include "metadata/host_stores.h"

#include <gtest/gtest.h>

namespace remora::metadata {
namespace {

TEST(HostStoresTest, ReadsTheStoreIdOfAVersionOneRecord) {
  proto::HostRecord host;
  ASSERT_TRUE(host.ParseFromString(std::string("\x29\x07\0\0\0\0\0\0\0", 9)));
  EXPECT_TRUE(has_store(host, 7));
  EXPECT_FALSE(has_store(host, 8));
}

}  // namespace
}  // namespace remora::metadata
