#include "node/metered_device.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/io/process.h"

namespace remora {
namespace {

// Completes a request after as many microseconds as its offset has bytes.
class DelayingDevice final : public BlockDevice {
 public:
  explicit DelayingDevice(sim::Process& process) : process_(process) {}

  uint64_t get_size_bytes() const override { return kGiB; }
  void read(uint64_t offset_bytes, Buffer destination, Completion done) override {
    write_zeroes(offset_bytes, destination.size(), std::move(done));
  }
  void write(uint64_t offset_bytes, Buffer data, Completion done) override {
    write_zeroes(offset_bytes, data.size(), std::move(done));
  }
  void write_zeroes(uint64_t offset_bytes, uint64_t /*size_bytes*/, Completion done) override {
    process_.post(offset_bytes * 1us,
                  [done = std::move(done)]() mutable { done(IoError::kNotOwner); });
  }
  void get_extents(uint64_t, uint64_t, ExtentsCompletion) override {}
  void handle_guest_event(GuestEvent) override {}

 private:
  sim::Process& process_;
};

class MeteredDeviceTest : public ::testing::Test {
 protected:
  BlockDevice::Completion make_completion() {
    return [this](IoError error) { completion_count += error == IoError::kNotOwner ? 1 : 0; };
  }
  void start_write(uint64_t latency_us) { meter.write(latency_us, buffer, make_completion()); }

  double get_write_count(Duration upper_bound) const {
    const auto index = std::ranges::find(kLatencyBounds, upper_bound) - kLatencyBounds.begin();
    return static_cast<double>(counters.write.latency_counts.at(index));
  }

  sim::Scheduler scheduler{1};
  sim::Process process{scheduler, "host"};
  DelayingDevice device{process};
  MeteredDevice meter{process, device};
  const GuestCounters& counters = meter.get_counters();
  Buffer buffer{kBlockBytes};
  int completion_count = 0;
};

TEST_F(MeteredDeviceTest, TimesEveryRequestAtALowRate) {
  for (const uint64_t latency_us : {100, 101, 60'000'000}) {
    start_write(latency_us);
    scheduler.run_for(1ms);
  }
  meter.read(5, buffer, make_completion());
  meter.write_zeroes(7, kMiB, make_completion());
  scheduler.run_until_idle();

  EXPECT_EQ(completion_count, 5);
  EXPECT_EQ(counters.write.request_count, 3);
  EXPECT_EQ(counters.write.byte_count, 3 * kBlockBytes);
  EXPECT_EQ(counters.write.latency_sum_ns, 60'000'201'000);
  EXPECT_EQ(get_write_count(100us), 1);
  EXPECT_EQ(get_write_count(150us), 1);
  EXPECT_EQ(counters.write.latency_counts.back(), 1);
  EXPECT_EQ(counters.read.latency_sum_ns, 5000);
  EXPECT_EQ(counters.discard.byte_count, kMiB);
}

// The last request of each batch is slow, which timing every n-th request would misrepresent.
TEST_F(MeteredDeviceTest, SamplesRepresentBatchesAtAHighRate) {
  constexpr int kBatchCount = 10'000;
  for (int batch = 0; batch < kBatchCount; ++batch) {
    for (int index = 0; index < 32; ++index) start_write(index == 31 ? 5000 : 100);
    scheduler.run_for(scheduler.get_random().draw_bits() % 200 * 1us + 150us);
  }
  scheduler.run_until_idle();

  EXPECT_EQ(completion_count, 32 * kBatchCount);
  EXPECT_EQ(counters.write.request_count, 32 * kBatchCount);
  EXPECT_NEAR(get_write_count(100us) + get_write_count(5ms), 32 * kBatchCount,
              MeteredDevice::kMaxGroupSize);
  EXPECT_NEAR(get_write_count(5ms), kBatchCount, 0.15 * kBatchCount);
}

TEST_F(MeteredDeviceTest, TimesEveryRequestAgainAfterABurst) {
  for (int index = 0; index < 1000; ++index) start_write(100);
  for (uint32_t index = 0; index < 3 * MeteredDevice::kMaxGroupSize; ++index) {
    scheduler.run_for(10ms);
    start_write(100);
  }
  scheduler.run_for(10ms);
  start_write(1'000'000);
  scheduler.run_until_idle();
  EXPECT_EQ(get_write_count(1s), 1);
}

TEST_F(MeteredDeviceTest, ReportsOneBlockedRequestAmongManyThatComplete) {
  for (int second = 0; second < 40; ++second) {
    for (int index = 0; index < 1000; ++index) start_write(1'500'000);
    if (second == 15) start_write(14'500'000);
    EXPECT_EQ(meter.poll_blocked_request(/*is_throttled=*/false), second >= 26 && second < 30)
        << second;
    scheduler.run_for(1s);
  }
}

TEST_F(MeteredDeviceTest, TimeUnderAnIoLimitDoesNotCountAsBlocked) {
  start_write(100'000'000);
  for (int second = 0; second < 40; ++second) {
    EXPECT_EQ(meter.poll_blocked_request(/*is_throttled=*/second <= 20), second >= 30) << second;
    scheduler.run_for(1s);
  }
}

}  // namespace
}  // namespace remora
