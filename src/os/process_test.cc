#include "os/process.h"

#include <gtest/gtest.h>
#include <malloc.h>
#include <unistd.h>

#include <thread>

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

TEST(ProcessTest, ReservedHeapOfAThreadDoesNotGrow) {
  reserve_heaps();
  std::thread([] {
    const std::string block(4096, 'x');  // Creates this thread's heap.
    const size_t heap_bytes = mallinfo2().arena;
    const std::vector<std::string> blocks(1024, block);
    EXPECT_EQ(mallinfo2().arena, heap_bytes);
  }).join();
}

}  // namespace
}  // namespace remora
