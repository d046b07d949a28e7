#include "os/process.h"

#include <gtest/gtest.h>
#include <malloc.h>
#include <unistd.h>

#include <iostream>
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

[[noreturn]] void print_heap_growth_and_exit() {
  reserve_heaps();
  std::thread([] {
    const std::string block(4096, 'x');  // Creates this thread's heap.
    const size_t heap_bytes = mallinfo2().arena;
    const std::vector<std::string> blocks(1024, block);
    std::cerr << "growth_bytes=" << mallinfo2().arena - heap_bytes << '\n';
  }).join();
  _exit(0);
}

TEST(ProcessTest, ReservedHeapOfAThreadDoesNotGrow) {
  // This style executes the program again. In this process, the thread could reuse the heap of an
  // earlier test's thread, which was created before reserve_heaps().
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(print_heap_growth_and_exit(), testing::ExitedWithCode(0), "growth_bytes=0\n");
}

}  // namespace
}  // namespace remora
