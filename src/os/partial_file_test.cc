#include "os/partial_file.h"

#include <gtest/gtest.h>

#include <latch>
#include <set>
#include <thread>

#include "os/files.h"
#include "os/temporary_directory.h"

namespace remora {
namespace {

constexpr int kFileCount = 32;

void publish_content(const TemporaryDirectory& directory, bool is_reversed, std::latch& start) {
  std::vector<std::unique_ptr<PartialFile>> files;
  std::vector<PartialFile*> pointers;
  for (int index = 0; index < kFileCount; ++index) {
    const std::string path = directory.get_path(std::to_string(index));
    files.push_back(PartialFile::create(path, /*may_overwrite=*/true).value());
    pointers.push_back(files.back().get());
    EXPECT_TRUE(files.back()->write(is_reversed ? "reversed" : "forward").ok());
  }
  if (is_reversed) std::ranges::reverse(pointers);
  start.arrive_and_wait();
  EXPECT_EQ(PartialFile::publish_files(pointers), absl::OkStatus());
}

// Interleaved renames would leave the images of two instants.
TEST(PartialFileTest, ConcurrentPublicationsLeaveTheFilesOfOne) {
  const TemporaryDirectory directory("/dev/shm");
  for (int round = 0; round < 100; ++round) {
    std::latch start(2);
    std::thread other_thread([&] { publish_content(directory, /*is_reversed=*/true, start); });
    publish_content(directory, /*is_reversed=*/false, start);
    other_thread.join();
    std::multiset<std::string> contents;
    for (const auto& entry : std::filesystem::directory_iterator(directory.get_path()))
      contents.insert(read_file(entry.path()).value());
    ASSERT_EQ(contents.size(), kFileCount);
    ASSERT_EQ(*contents.begin(), *contents.rbegin()) << "round=" << round;
  }
}

}  // namespace
}  // namespace remora
