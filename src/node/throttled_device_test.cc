#include "node/throttled_device.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "simulation/io/process.h"

namespace remora {
namespace {

// Records the requests that reach it, and completes none.
class RecordingDevice final : public BlockDevice {
 public:
  uint64_t get_size_bytes() const override { return kGiB; }
  void read(uint64_t offset_bytes, Buffer /*destination*/, Completion /*done*/) override {
    offsets.push_back(offset_bytes);
  }
  void write(uint64_t offset_bytes, Buffer /*data*/, Completion /*done*/) override {
    offsets.push_back(offset_bytes);
  }
  void write_zeroes(uint64_t offset_bytes, uint64_t /*size_bytes*/, Completion done) override {
    offsets.push_back(offset_bytes);
    zeroing_completions.push_back(std::move(done));
  }
  void get_extents(uint64_t offset_bytes, uint64_t /*size_bytes*/,
                   ExtentsCompletion /*done*/) override {
    offsets.push_back(offset_bytes);
  }
  void handle_guest_event(GuestEvent /*event*/) override {}

  std::vector<uint64_t> offsets;
  std::vector<Completion> zeroing_completions;
};

class ThrottledDeviceTest : public testing::Test {
 protected:
  void set_limits(uint64_t iops, uint64_t bytes_per_second) {
    proto::IoLimits limits;
    limits.set_iops(iops);
    limits.set_bytes_per_second(bytes_per_second);
    throttled.set_limits(limits);
  }
  // Alternates reads and writes, at ascending offsets.
  void submit_requests(int count, uint64_t size_bytes) {
    const Buffer buffer(size_bytes);
    for (int index = 0; index < count; ++index, next_offset += kSectorBytes) {
      index % 2 == 0 ? throttled.read(next_offset, buffer, {})
                     : throttled.write(next_offset, buffer, {});
    }
  }
  void complete_writes_from_before_the_start(int count, IoError result) {
    has_started = false;
    for (int index = 0; index < count; ++index)
      throttled.write_zeroes(0, kSectorBytes, [=](IoError error) { EXPECT_EQ(error, result); });
    EXPECT_EQ(count_started(), count);
    has_started = true;
    for (BlockDevice::Completion& done : device.zeroing_completions) done(result);
  }
  double count_started() const { return static_cast<double>(device.offsets.size()); }

  sim::Scheduler scheduler{1};
  sim::Process process{scheduler, "host"};
  RecordingDevice device;
  bool has_started = true;
  ThrottledDevice throttled{process, device, [this](bool /*is_write*/) { return has_started; }};
  uint64_t next_offset = 0;
};

TEST_F(ThrottledDeviceTest, PassesRequestsAtOnceWithoutLimits) {
  submit_requests(10000, kMiB);
  EXPECT_EQ(count_started(), 10000);
}

// A known issue, the rest of A18.
TEST_F(ThrottledDeviceTest, LimitsBlockStatusRequests) {
  set_limits(100, 0);
  for (int index = 0; index < 1000; ++index) throttled.get_extents(0, kGiB, {});
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(count_started(), 1000) << "A18", "A18");
}

TEST_F(ThrottledDeviceTest, ExpeditedRequestsPassAtOnceAndDelayLaterOnes) {
  set_limits(100, 0);
  submit_requests(200, kSectorBytes);
  throttled.expedite_requests();
  EXPECT_EQ(count_started(), 200);
  submit_requests(1, kSectorBytes);
  scheduler.run_for(1500ms);
  EXPECT_EQ(count_started(), 200);
  scheduler.run_for(1s);
  EXPECT_EQ(count_started(), 201);
}

TEST_F(ThrottledDeviceTest, ReportsExceededLimitsUntilTheyHaveCoveredTheExpeditedRequests) {
  set_limits(100, 0);
  submit_requests(200, kSectorBytes);
  EXPECT_FALSE(throttled.has_exceeded_limits());
  throttled.expedite_requests();
  scheduler.run_for(1500ms);
  EXPECT_TRUE(throttled.has_exceeded_limits());
  scheduler.run_for(1s);
  EXPECT_FALSE(throttled.has_exceeded_limits());
}

TEST_F(ThrottledDeviceTest, RepeatedStopsExpediteABoundedRequestCount) {
  set_limits(1, 0);
  for (int stop_count = 0; stop_count < 100; ++stop_count) {
    submit_requests(100, kSectorBytes);
    throttled.expedite_requests();
  }
  EXPECT_EQ(count_started(), 1 + ThrottledDevice::kMaxExpeditedCount);
}

TEST_F(ThrottledDeviceTest, RepeatedStopsExpediteABoundedSizeUntilTheLimitHasCoveredIt) {
  constexpr uint64_t kRequestCount = ThrottledDevice::kMaxExpeditedBytes / kMiB;
  set_limits(0, kMiB);
  for (int stop_count = 0; stop_count < 100; ++stop_count) {
    submit_requests(10, kMiB);
    throttled.expedite_requests();
  }
  EXPECT_EQ(count_started(), 1 + kRequestCount);
  scheduler.run_for(std::chrono::seconds(kRequestCount + 1));
  throttled.expedite_requests();
  EXPECT_EQ(count_started(), 2 * (1 + kRequestCount));
  EXPECT_TRUE(std::ranges::is_sorted(device.offsets));
}

TEST_F(ThrottledDeviceTest, WritesBeforeTheStartPassAtOnceAndDelayLaterOnes) {
  set_limits(100, 0);
  complete_writes_from_before_the_start(200, IoError::kNone);
  submit_requests(1, kSectorBytes);
  scheduler.run_for(1500ms);
  EXPECT_EQ(count_started(), 200);
  scheduler.run_for(1s);
  EXPECT_EQ(count_started(), 201);
}

TEST_F(ThrottledDeviceTest, RejectedWritesBeforeTheStartAreNotCharged) {
  set_limits(100, 0);
  complete_writes_from_before_the_start(10000, IoError::kNotOwner);
  submit_requests(1, kSectorBytes);
  EXPECT_EQ(count_started(), 10001);
}

TEST_F(ThrottledDeviceTest, ExpeditesLaterRequestsUntilItsCallerStops) {
  set_limits(1, 0);
  submit_requests(10, kSectorBytes);
  throttled.start_expediting();
  throttled.stop_expediting();
  scheduler.run_for(2ms);
  EXPECT_EQ(count_started(), 1);
  throttled.start_expediting();
  scheduler.run_for(2ms);
  submit_requests(10, kSectorBytes);
  scheduler.run_for(2ms);
  EXPECT_EQ(count_started(), 20);
  throttled.stop_expediting();
  submit_requests(1, kSectorBytes);
  scheduler.run_for(15s);
  EXPECT_EQ(count_started(), 20);
}

TEST_F(ThrottledDeviceTest, KeepsTheRateAndTheOrderAndSavesOnlyOneBurst) {
  set_limits(1000, 0);
  scheduler.run_for(1h);
  submit_requests(5000, kBlockBytes);
  EXPECT_NEAR(count_started(), 100, 1);
  scheduler.run_for(3s);
  EXPECT_NEAR(count_started(), 3100, 2);
  EXPECT_TRUE(std::ranges::is_sorted(device.offsets));
}

TEST_F(ThrottledDeviceTest, AppliesTheStricterLimit) {
  set_limits(1000, 10 * kMiB);
  submit_requests(1000, 128 * kKiB);
  scheduler.run_for(10s);
  EXPECT_NEAR(count_started(), 808, 2);
}

TEST_F(ThrottledDeviceTest, ChargesARequestAboveTheBurstToTheNextOne) {
  set_limits(0, kMiB);
  submit_requests(2, 8 * kMiB);
  scheduler.run_for(7800ms);
  EXPECT_EQ(count_started(), 1);
  scheduler.run_for(200ms);
  EXPECT_EQ(count_started(), 2);
}

TEST_F(ThrottledDeviceTest, ChargesNoBytesForZeroing) {
  set_limits(0, kMiB);
  for (int index = 0; index < 10; ++index) throttled.write_zeroes(0, kGiB, {});
  EXPECT_EQ(count_started(), 10);
}

TEST_F(ThrottledDeviceTest, OnlyAChangedLimitReleasesWaitingRequests) {
  set_limits(0, kMiB);
  submit_requests(10, 8 * kMiB);
  set_limits(0, kMiB);
  scheduler.run_for(1ms);
  EXPECT_EQ(count_started(), 1);
  set_limits(0, 0);
  scheduler.run_for(1ms);
  EXPECT_EQ(count_started(), 10);
}

}  // namespace
}  // namespace remora
