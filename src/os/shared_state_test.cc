#include "os/shared_state.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/eventfd.h>

#include <thread>

namespace remora {
namespace {

constexpr SharedState::Format kFormat{"test", /*version=*/1, sizeof(uint64_t)};

TEST(SharedStateTest, HandleAloneKeepsTheMemoryAndTheLatestDescriptors) {
  constexpr uint64_t kKeyCount = kMaxDescriptorsPerMessage + 10;
  SharedDescriptor handle = SharedState::create(kFormat).value().get_handle();
  for (uint64_t round = 1; round <= 3; ++round) {
    SharedState state = SharedState::open(kFormat, handle).value();
    EXPECT_EQ(++state.get_layout<uint64_t>(), round);
    DescriptorMap& descriptors = state.get_descriptors();
    ASSERT_TRUE(descriptors.load_entries().ok());
    EXPECT_EQ(descriptors.get_entries().size(), round == 1 ? 0 : kKeyCount);
    for (const auto& [key, descriptor] : descriptors.get_entries()) {
      eventfd_t value = 0;
      eventfd_read(descriptor->get(), &value);
      EXPECT_EQ(value, ((round - 1) * kKeyCount) + key);
    }
    for (uint64_t key = 0; key < kKeyCount; ++key) {
      FileDescriptor event(eventfd((round * kKeyCount) + key, EFD_NONBLOCK));
      ASSERT_TRUE(descriptors.set_descriptor(key, share_descriptor(std::move(event))).ok());
    }
  }
}

TEST(SharedStateTest, CompactionClosesAnErasedDescriptor) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe2(ends.data(), O_NONBLOCK), 0);
  const FileDescriptor reader(ends[0]);
  SharedState state = SharedState::create(kFormat).value();
  ASSERT_TRUE(
      state.get_descriptors().set_descriptor(0, share_descriptor(FileDescriptor(ends[1]))).ok());
  state.get_descriptors().erase_descriptor(0);
  char byte = 0;
  EXPECT_EQ(read(reader.get(), &byte, 1), -1);
  ASSERT_TRUE(state.get_descriptors().compact_log().ok());
  EXPECT_EQ(read(reader.get(), &byte, 1), 0);
}

TEST(SharedStateTest, RefusesAnotherVersion) {
  const SharedDescriptor handle = SharedState::create(kFormat).value().get_handle();
  EXPECT_EQ(SharedState::open({"test", /*version=*/2, sizeof(uint64_t)}, handle).status().message(),
            "test has format_version=1, expected 2");
}

TEST(SharedStateTest, ExitOfAThreadUnlocksTheMutex) {
  const SharedState state = SharedState::create(kFormat).value();
  std::thread([&] { state.get_mutex().lock(); }).join();
  ASSERT_TRUE(state.get_mutex().try_lock());
  std::thread([&] { EXPECT_FALSE(state.get_mutex().try_lock_for(1ms)); }).join();
  state.get_mutex().unlock();
}

}  // namespace
}  // namespace remora
