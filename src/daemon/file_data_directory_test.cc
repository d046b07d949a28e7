#include "daemon/file_data_directory.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/resource.h>

#include <fstream>

#include "os/file_descriptor.h"
#include "os/temporary_directory.h"
#include "reactor/test_support.h"

namespace remora {
namespace {

class FileDataDirectoryTest : public testing::Test {
 protected:
  // Runs `operation` on a new instance, while the process can open `free_count` more descriptors.
  template <class Operation>
  absl::Status run_with_descriptor_limit(int free_count, Operation operation) {
    StoreOptions options;
    options.host_name = "host0";
    options.is_thin = true;
    const auto directory =
        create_file_data_directory(*reactor, {parent.get_path("store"), 128 * kMiB}, options);
    rlimit original_limit{};
    getrlimit(RLIMIT_NOFILE, &original_limit);
    const absl::Cleanup restore_limit = [&] { setrlimit(RLIMIT_NOFILE, &original_limit); };
    rlimit limit = original_limit;
    limit.rlim_cur = FileDescriptor(open("/", O_PATH | O_CLOEXEC)).get() + free_count;
    setrlimit(RLIMIT_NOFILE, &limit);
    std::optional<absl::Status> status;
    operation(*directory, [&](const auto& result) { status = result.status(); });
    // A map that has opened waits for a descriptor.
    Timer restore_timer(*reactor);
    if (free_count > 0) restore_timer.start(1s, [&] { setrlimit(RLIMIT_NOFILE, &original_limit); });
    REMORA_CHECK(run_until(*reactor, [&] { return status.has_value(); }));
    return *status;
  }

  absl::Status open_store(int free_count) {
    return run_with_descriptor_limit(free_count, [](DataDirectory& directory, auto done) {
      directory.open_store(DataDirectory::OpenMode::kRecover, done);
    });
  }

  DirectoryLabel read_label(DataDirectory& directory) {
    std::optional<DirectoryLabel> label;
    directory.inspect([&](const auto& state) { label = state.value().label; });
    REMORA_CHECK(run_until(*reactor, [&] { return label.has_value(); }));
    return *label;
  }

  TemporaryDirectory parent;
  std::unique_ptr<Reactor> reactor = Reactor::create().value();
};

TEST_F(FileDataDirectoryTest, ReadsTheLabelOfTheLastReleaseAndItsOwn) {
  std::filesystem::create_directory(parent.get_path("store"));
  std::ofstream(parent.get_path("store/watermark-revision"))
      << "17 a b c 5 d e f 10 face 11 host2\n";
  const auto directory =
      create_file_data_directory(*reactor, {parent.get_path("store"), 128 * kMiB}, {});
  DirectoryLabel label{.watermark_revision = 17,
                       .generation_id = 0xa,
                       .cluster_id = 0xb,
                       .store_id = StoreId(0xc),
                       .rolled_back_store_id = StoreId(0xd),
                       .removed_hosts = {{0x10, "face"}, {0x11, "host2"}}};
  EXPECT_EQ(read_label(*directory), label);

  label.removed_hosts.emplace(0x12, "generations");
  label.sealed_generation_id = UINT64_MAX;
  label.generation_ids = {{1, 0}, {16, UINT64_MAX}};
  std::ofstream(parent.get_path("store/log")).close();  // Only a store gets a label.
  bool is_written = false;
  directory->write_label(label, [&](const absl::Status& status) { is_written = status.ok(); });
  ASSERT_TRUE(run_until(*reactor, [&] { return is_written; }));
  EXPECT_EQ(read_label(*directory), label);
}

// StoreSlot retries after kResourceExhausted.
TEST_F(FileDataDirectoryTest, OpeningAtTheDescriptorLimitFailsWithARetriedCode) {
  if (__has_feature(undefined_behavior_sanitizer)) GTEST_SKIP() << "the vptr check opens a pipe";
  constexpr int kSufficientFreeCount = 256;
  for (int free_count = 0; free_count < 24; ++free_count) {
    std::filesystem::remove_all(parent.get_path("store"));
    for (const char* phase : {"format", "recovery"}) {
      SCOPED_TRACE(testing::Message() << phase << " with free_count=" << free_count);
      const absl::Status status = open_store(free_count);
      ASSERT_TRUE(status.ok() || absl::IsResourceExhausted(status)) << status;
      ASSERT_EQ(open_store(kSufficientFreeCount), absl::OkStatus());
    }
  }
}

// The state would lack the label, and the mount points of /etc/fstab.
TEST_F(FileDataDirectoryTest, InspectionFailsAtTheDescriptorLimit) {
  if (__has_feature(undefined_behavior_sanitizer)) GTEST_SKIP() << "the vptr check opens a pipe";
  const absl::Status status = run_with_descriptor_limit(
      0, [](DataDirectory& directory, auto done) { directory.inspect(done); });
  EXPECT_TRUE(absl::IsResourceExhausted(status)) << status;
}

// The daemon serves its guests until try_stop() succeeds.
TEST_F(FileDataDirectoryTest, StopWaitsForTheRequestsOfAnOpeningStore) {
  const DeviceConfig device{parent.get_path("store"), 128 * kMiB, parent.get_path("fault")};
  std::ofstream(device.fault_path) << "hung";
  StoreOptions options;
  options.host_name = "host0";
  options.is_thin = true;
  const auto directory = create_file_data_directory(*reactor, device, options);
  directory->open_store(DataDirectory::OpenMode::kRecover, [](const auto&) {
    ADD_FAILURE() << "open_store() completed after try_stop()";
  });
  ASSERT_TRUE(run_until(*reactor, [&] { return std::filesystem::exists(device.directory); }));
  // The directory's thread runs this after it has opened the files.
  bool is_inspected = false;
  directory->inspect([&](const auto&) { is_inspected = true; });
  ASSERT_TRUE(run_until(*reactor, [&] { return is_inspected; }));
  for (int attempt_index = 0; attempt_index < 3; ++attempt_index) {
    EXPECT_FALSE(directory->try_stop());
    run_for(*reactor, 100ms);
  }
  std::filesystem::remove(device.fault_path);
  EXPECT_TRUE(run_until(*reactor, [&] { return directory->try_stop(); }));
}

// The node does not close a store that is out of service.
TEST_F(FileDataDirectoryTest, StopWaitsForTheClosingOfAnOpenStore) {
  const DeviceConfig device{parent.get_path("store"), 128 * kMiB, parent.get_path("fault")};
  StoreOptions options;
  options.host_name = "host0";
  options.is_thin = true;
  const auto directory = create_file_data_directory(*reactor, device, options);
  Store* store = nullptr;
  directory->open_store(DataDirectory::OpenMode::kRecover,
                        [&](const auto& result) { store = result.value_or(nullptr); });
  ASSERT_TRUE(run_until(*reactor, [&] { return store != nullptr; }));
  EXPECT_FALSE(directory->try_stop());
  EXPECT_TRUE(run_until(*reactor, [&] { return directory->try_stop(); }));
}

}  // namespace
}  // namespace remora
