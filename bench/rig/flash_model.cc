#include "bench/rig/flash_model.h"

#include <algorithm>

#include "base/types.h"

namespace remora::bench {
namespace {

using std::chrono::nanoseconds;

constexpr nanoseconds kReadLatency{75'000};
constexpr nanoseconds kWriteLatency{10'000};
constexpr nanoseconds kMinRequestInterval{2'000};
constexpr uint64_t kReadBytesPerSecond = 6 * kGiB;
constexpr uint64_t kWriteBytesPerSecond = 3 * kGiB;
constexpr uint64_t kPageBytes = 32 * kKiB;

nanoseconds get_transfer_time(uint64_t size_bytes, uint64_t bytes_per_second) {
  return std::max(kMinRequestInterval, nanoseconds(size_bytes * std::nano::den / bytes_per_second));
}

}  // namespace

Clock::time_point FlashModel::schedule_read(Clock::time_point now, uint64_t size_bytes) {
  read_queue_end_time_ =
      std::max(read_queue_end_time_, now) + get_transfer_time(size_bytes, kReadBytesPerSecond);
  return std::max(read_queue_end_time_, program_end_times_[random_() % kDieCount]) + kReadLatency;
}

Clock::time_point FlashModel::schedule_write(Clock::time_point now, uint64_t size_bytes) {
  // At kWriteBytesPerSecond, every die is always programming.
  const nanoseconds program_time = kDieCount * get_transfer_time(kPageBytes, kWriteBytesPerSecond);
  for (buffered_bytes_ += size_bytes; buffered_bytes_ >= kPageBytes;
       buffered_bytes_ -= kPageBytes) {
    // Counted from `now`, because a read waits for one program, and overtakes queued writes.
    program_end_times_[programmed_page_count_++ % kDieCount] = now + program_time;
  }
  write_queue_end_time_ =
      std::max(write_queue_end_time_, now) + get_transfer_time(size_bytes, kWriteBytesPerSecond);
  return write_queue_end_time_ + kWriteLatency;
}

}  // namespace remora::bench
