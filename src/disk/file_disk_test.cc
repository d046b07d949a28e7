#include "disk/file_disk.h"

#include <gmock/gmock.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "base/types.h"
#include "disk/ring_disk.h"
#include "disk/test_disk.h"
#include "os/temporary_directory.h"
#include "reactor/test_support.h"

namespace remora {
namespace {

using testing::HasSubstr;

constexpr uint64_t kDiskBytes = 16 * kMiB;

Buffer make_block(uint64_t pattern) {
  Buffer buffer(kBlockBytes);
  std::fill_n(reinterpret_cast<uint64_t*>(buffer.data()), kBlockBytes / sizeof pattern, pattern);
  return buffer;
}

// Ends the process at its first log message, without running destructors.
class ExitSink final : public spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    fmt::print(stderr, "{}", message.payload);
    std::_Exit(0);
  }
  void flush_() override {}
};

// The parameter is the parent directory of the disk's file.
class FileDiskTest : public testing::TestWithParam<std::string> {
 protected:
  Disk::Completion expect_result(IoError expected = IoError::kNone) {
    ++pending_count;
    return [this, expected](IoError error) {
      EXPECT_EQ(error, expected);
      --pending_count;
    };
  }
  void wait_for_results() {
    ASSERT_TRUE(run_until(*reactor, [&] { return pending_count == 0; }));
  }

  void write_blocks(uint64_t block_count) {
    for (uint64_t index = 0; index < block_count; ++index) {
      disk->write(index * kBlockBytes, make_block(index + 1),
                  index % 64 == 0 ? Disk::Durability::kSynced : Disk::Durability::kVolatile,
                  expect_result());
    }
  }
  bool has_pattern(uint64_t block_index, uint64_t pattern) {
    const Buffer buffer = make_block(~pattern);
    disk->read(block_index * kBlockBytes, buffer, expect_result());
    wait_for_results();
    return std::ranges::equal(buffer.bytes(), make_block(pattern).bytes());
  }
  struct stat get_attributes() const {
    struct stat attributes{};
    EXPECT_EQ(stat(path.c_str(), &attributes), 0);
    return attributes;
  }

  TemporaryDirectory directory{GetParam()};
  std::string path = directory.get_path("disk");
  std::unique_ptr<Reactor> reactor = *Reactor::create();
  std::unique_ptr<Disk> disk = open_disk(*reactor, path, kDiskBytes).value();
  int pending_count = 0;
};

TEST_P(FileDiskTest, NothingBecomesDurableInADeletedFile) {
  ASSERT_EQ(unlink(path.c_str()), 0);
  disk->write(0, make_block(1), Disk::Durability::kSynced, expect_result(IoError::kDeviceFailed));
  disk->sync(expect_result(IoError::kDeviceFailed));
  wait_for_results();
}

TEST_P(FileDiskTest, CreatesSparsePrivateFileOfZeros) {
  EXPECT_EQ(get_attributes().st_mode & ALLPERMS, 0600);
  EXPECT_EQ(get_attributes().st_blocks, 0);
  EXPECT_TRUE(has_pattern(kDiskBytes / kBlockBytes - 1, 0));
}

TEST_P(FileDiskTest, KeepsMoreWritesThanRingHoldsAcrossReopening) {
  constexpr uint64_t kBlockCount = 3 * RingDisk::kMaxOperationsInFlight;
  write_blocks(kBlockCount);
  wait_for_results();
  disk->sync(expect_result());
  wait_for_results();
  disk.reset();
  disk = open_disk(*reactor, path, kDiskBytes).value();

  const Buffer contents(kBlockCount * kBlockBytes);
  disk->read(0, contents, expect_result());
  wait_for_results();
  for (uint64_t index = 0; index < kBlockCount; ++index) {
    ASSERT_TRUE(std::ranges::equal(contents.bytes().subspan(index * kBlockBytes, kBlockBytes),
                                   make_block(index + 1).bytes()));
  }
}

TEST_P(FileDiskTest, BulkTransferRunsItsTaskOnAnotherThreadAfterAllExtents) {
  constexpr uint64_t kBlockCount = (3 * kMaxTransferBlocks) + 1;
  const Buffer written(kBlockCount * kBlockBytes);
  const Buffer read(written.size());
  std::vector<Disk::Extent> extents;
  for (uint64_t index = 0; index < kBlockCount; ++index) {
    copy_bytes(make_block(index + 1).bytes(), written.data() + (index * kBlockBytes));
    extents.push_back({(index + 1) * kBlockBytes, read.slice(index * kBlockBytes, kBlockBytes)});
  }
  int task_count = 0;
  const auto count_task = [&, loop_thread_id = gettid()] {
    EXPECT_NE(gettid(), loop_thread_id);
    ++task_count;
  };
  disk->transfer_in_bulk({true, {{kBlockBytes, written}}, count_task}, expect_result());
  wait_for_results();
  const auto compare_blocks = [&] {
    EXPECT_TRUE(std::ranges::equal(read.bytes(), written.bytes()));
    count_task();
  };
  disk->transfer_in_bulk({false, extents, compare_blocks}, expect_result());
  wait_for_results();
  EXPECT_EQ(task_count, 2);
}

TEST_P(FileDiskTest, BulkReadOfATruncatedFileFailsWithoutItsTask) {
  ASSERT_EQ(truncate(path.c_str(), 2 * kBlockBytes), 0);
  disk->transfer_in_bulk(
      {false, {{0, make_block(1)}, {kBlockBytes, Buffer(2 * kBlockBytes)}}, [] { ADD_FAILURE(); }},
      expect_result(IoError::kDeviceFailed));
  wait_for_results();
}

TEST_P(FileDiskTest, DeallocationFreesAndZeroesRange) {
  write_blocks(64);
  wait_for_results();
  const blkcnt_t allocated_count = get_attributes().st_blocks;
  disk->deallocate(kBlockBytes, 62 * kBlockBytes, expect_result());
  wait_for_results();
  EXPECT_LT(get_attributes().st_blocks, allocated_count);
  EXPECT_TRUE(has_pattern(0, 1));
  EXPECT_TRUE(has_pattern(1, 0));
  EXPECT_TRUE(has_pattern(62, 0));
  EXPECT_TRUE(has_pattern(63, 64));
}

TEST_P(FileDiskTest, FailsReadThatCrossesEndOfTruncatedFile) {
  std::filesystem::resize_file(path, kBlockBytes);
  disk->read(0, Buffer(2 * kBlockBytes), expect_result(IoError::kDeviceFailed));
  wait_for_results();
}

TEST_P(FileDiskTest, CompletionMayDestroyDiskWithOperationsInFlight) {
  int completion_count = 0;
  for (uint64_t index = 0; index < 2 * RingDisk::kMaxOperationsInFlight; ++index) {
    disk->write(index * kBlockBytes, make_block(index), Disk::Durability::kVolatile, [&](IoError) {
      ++completion_count;
      disk.reset();
    });
  }
  ASSERT_TRUE(run_until(*reactor, [&] { return disk == nullptr; }));
  run_for(*reactor, 10ms);
  EXPECT_EQ(completion_count, 1);
}

TEST_P(FileDiskTest, RejectsLockedFileAndWrongSize) {
  EXPECT_THAT(open_disk(*reactor, path, kDiskBytes).status().message(), HasSubstr("is locked"));
  disk.reset();
  EXPECT_THAT(open_disk(*reactor, path, kMiB).status().message(), HasSubstr("configured size"));
  EXPECT_TRUE(absl::IsInvalidArgument(open_disk(*reactor, path, kDiskBytes + 1).status()));
  EXPECT_EQ(get_attributes().st_size, kDiskBytes);
}

TEST_P(FileDiskTest, DoesNotCreateTheTargetOfALink) {
  const std::string link_path = directory.get_path("link");
  std::filesystem::create_symlink("absent-device", link_path);
  EXPECT_TRUE(absl::IsNotFound(open_disk(*reactor, link_path, kDiskBytes).status()));
  EXPECT_FALSE(std::filesystem::exists(directory.get_path("absent-device")));
}

TEST_P(FileDiskTest, RepeatsPreallocationAfterACrash) {
  disk.reset();
  std::filesystem::resize_file(path, 0);
  const auto crash_in_preallocation = [this] {
    spdlog::set_default_logger(std::make_shared<spdlog::logger>("", std::make_shared<ExitSink>()));
    spdlog::set_level(spdlog::level::info);
    open_disk_file(path, kDiskBytes, Allocation::kWritten, {}).IgnoreError();
  };
  EXPECT_EXIT(crash_in_preallocation(), testing::ExitedWithCode(0), "preallocating");
  ASSERT_TRUE(std::filesystem::remove(path + kPartialFileSuffix));
  ASSERT_TRUE(open_disk_file(path, kDiskBytes, Allocation::kWritten, {}).ok());
  EXPECT_GE(get_attributes().st_blocks * kSectorBytes, kDiskBytes);
}

INSTANTIATE_TEST_SUITE_P(DiskAndTmpfs, FileDiskTest, testing::Values("/var/tmp", "/dev/shm"));

}  // namespace
}  // namespace remora
