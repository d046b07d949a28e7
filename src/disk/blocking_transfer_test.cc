#include "disk/blocking_transfer.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "base/thread_cores.h"
#include "base/types.h"
#include "os/file_descriptor.h"

namespace remora {
namespace {

TEST(BlockingTransferTest, KernelWorkersHaveTheAffinityOfTheReadingThread) {
  const std::jthread thread([] {
    const int core = *get_thread_cores().begin();
    ASSERT_EQ(set_thread_cores({core}), absl::OkStatus());
    // io_uring passes the reads of a tmpfs file to its workers.
    const FileDescriptor file(memfd_create("test", MFD_CLOEXEC));
    const std::vector<Disk::Extent> extents{{0, Buffer(kBlockBytes)},
                                            {kBlockBytes, Buffer(kBlockBytes)}};
    ASSERT_EQ(ftruncate(file.get(), 2 * kBlockBytes), 0);
    ASSERT_EQ(read_extents_concurrently(file.get(), extents), 0);
    int worker_count = 0;
    for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
      std::string name;
      std::ifstream(task.path() / "comm") >> name;
      cpu_set_t mask{};
      if (name != "iou-wrk-" + std::to_string(gettid()) ||
          sched_getaffinity(std::stoi(task.path().filename()), sizeof mask, &mask) != 0) {
        continue;
      }
      ++worker_count;
      EXPECT_TRUE(CPU_COUNT(&mask) == 1 && CPU_ISSET(core, &mask));
    }
    if (worker_count == 0) GTEST_SKIP() << "the kernel has no worker for these reads";
  });
}

}  // namespace
}  // namespace remora
