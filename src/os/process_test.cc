#include "os/process.h"

#include <gtest/gtest.h>
#include <unistd.h>

namespace remora {
namespace {

TEST(ProcessTest, ReservesTheDescriptorTableWithoutKeepingADescriptor) {
  const auto count_open_descriptors = [] {
    return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd"));
  };
  const auto open_count = count_open_descriptors();
  reserve_descriptor_table();
  EXPECT_GE(read_process_counter(getpid(), "status", "FDSize:"), 1024);
  EXPECT_EQ(count_open_descriptors(), open_count);
}

}  // namespace
}  // namespace remora
