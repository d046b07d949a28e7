#include "bench/load/histogram.h"

#include <algorithm>
#include <bit>

namespace remora::bench {

void Histogram::record(std::chrono::nanoseconds value) {
  const auto value_ns = static_cast<uint64_t>(value.count());
  const uint64_t shift = std::bit_width(value_ns >> (kPrecisionBits + 1));
  ++buckets_[std::min((shift << kPrecisionBits) + (value_ns >> shift), kBucketCount - 1)];
  ++count_;
  maximum_ = std::max(maximum_, value);
}

void Histogram::merge(const Histogram& other) {
  for (size_t index = 0; index < kBucketCount; ++index) buckets_[index] += other.buckets_[index];
  count_ += other.count_;
  maximum_ = std::max(maximum_, other.maximum_);
}

std::chrono::nanoseconds Histogram::get_percentile(double percent) const {
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index + 1 < kBucketCount; ++index) {
    cumulative_count += buckets_[index];
    if (static_cast<double>(cumulative_count) * 100 < static_cast<double>(count_) * percent) {
      continue;
    }
    const uint64_t shift = std::max<uint64_t>(index >> kPrecisionBits, 1) - 1;
    const uint64_t upper_bound_ns = ((index - (shift << kPrecisionBits) + 1) << shift) - 1;
    return std::min(std::chrono::nanoseconds(upper_bound_ns), maximum_);
  }
  return maximum_;
}

}  // namespace remora::bench
