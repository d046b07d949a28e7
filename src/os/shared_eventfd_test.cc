#include "os/shared_eventfd.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include "os/file_descriptor.h"

namespace remora {
namespace {

class SharedEventfdTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(prepare_eventfd_signals().ok()); }
  eventfd_t read_counter() const {
    eventfd_t counter = 0;
    eventfd_read(event.get(), &counter);
    return counter;
  }

  const FileDescriptor event{eventfd(0, EFD_CLOEXEC)};  // Without O_NONBLOCK.
};

TEST_F(SharedEventfdTest, CountsMoreSignalsThanTheContextHasEvents) {
  constexpr eventfd_t kSignalCount = 100'000;
  for (eventfd_t index = 0; index < kSignalCount; ++index) signal_eventfd(event.get());
  EXPECT_EQ(read_counter(), kSignalCount);
}

TEST_F(SharedEventfdTest, FullCounterDoesNotBlockASignal) {
  eventfd_write(event.get(), UINT64_MAX - 1);
  signal_eventfd(event.get());
  signal_eventfd(event.get());
  EXPECT_EQ(read_counter(), UINT64_MAX);
}

TEST_F(SharedEventfdTest, EmptyCounterDoesNotBlockAClear) {
  eventfd_write(event.get(), 5);
  clear_eventfd(event.get());
  clear_eventfd(event.get());
  signal_eventfd(event.get());
  EXPECT_EQ(read_counter(), 1);
}

}  // namespace
}  // namespace remora
