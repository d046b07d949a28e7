// A log-linear histogram of durations, with constant-time recording.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>

namespace remora::bench {

class Histogram {
 public:
  // `value` is not negative.
  void record(std::chrono::nanoseconds value);
  void merge(const Histogram& other);

  uint64_t get_count() const { return count_; }
  std::chrono::nanoseconds get_maximum() const { return maximum_; }
  // The smallest recorded value that at least `percent` of the values do not exceed, rounded up by
  // less than 1%. Zero if the histogram is empty.
  std::chrono::nanoseconds get_percentile(double percent) const;

 private:
  static constexpr int kPrecisionBits = 7;
  // Values from 2^kRangeBits ns (73 minutes) share the last bucket.
  static constexpr int kRangeBits = 42;
  static constexpr size_t kBucketCount = (kRangeBits - kPrecisionBits + 1) << kPrecisionBits;

  std::array<uint64_t, kBucketCount> buckets_ = {};
  uint64_t count_ = 0;
  std::chrono::nanoseconds maximum_{0};
};

}  // namespace remora::bench
