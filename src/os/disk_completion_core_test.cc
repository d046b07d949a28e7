#include "os/disk_completion_core.h"

#include <gtest/gtest.h>

#include <string>

namespace remora {
namespace {

std::string make_table(const std::string& block_counts) {
  return "          CPU0 CPU1 CPU2\n  NET_RX: 9000 0 0\n   BLOCK: " + block_counts +
         "\nIRQ_POLL: 9000 0 0\n";
}

TEST(DiskCompletionCoreTest, FindsTheCoreWithMostOfTheInterrupts) {
  EXPECT_EQ(find_disk_completion_core(make_table("10 4 15")), 2);
  EXPECT_EQ(find_disk_completion_core(make_table("4294967295 0 7")), 0);
}

TEST(DiskCompletionCoreTest, FindsNoCoreWithoutAMajority) {
  EXPECT_EQ(find_disk_completion_core(make_table("10 5 15")), std::nullopt);
  EXPECT_EQ(find_disk_completion_core(make_table("0 0 0")), std::nullopt);
  EXPECT_EQ(find_disk_completion_core(""), std::nullopt);
}

}  // namespace
}  // namespace remora
