#include "bench/workload.h"

#include <absl/random/distributions.h>
#include <fmt/core.h>

#include <algorithm>
#include <numbers>
#include <numeric>

#include "base/status_macros.h"

namespace remora::bench {
namespace {

constexpr int kSweepDepth = 8;
constexpr int kOverwriteDepth = 64;
constexpr uint64_t kOverwriteBytes = 16 * kKiB;

// Multiplying by a stride coprime to `count` permutes [0, count). One near the golden section
// spreads consecutive ranks evenly.
uint64_t choose_scatter_stride(uint64_t count) {
  auto stride = static_cast<uint64_t>(static_cast<double>(count) / std::numbers::phi);
  while (std::gcd(stride, count) != 1) ++stride;
  return stride;
}

absl::StatusOr<ByteRange> resolve_range(ByteRange range, uint64_t volume_bytes) {
  if (range.offset_bytes >= volume_bytes ||
      range.length_bytes > volume_bytes - range.offset_bytes) {
    return absl::InvalidArgumentError(
        fmt::format("offset={} and length={} exceed the volume's size_bytes={}", range.offset_bytes,
                    range.length_bytes, volume_bytes));
  }
  if (range.length_bytes == 0) range.length_bytes = volume_bytes - range.offset_bytes;
  if (range.offset_bytes % kSectorBytes != 0 || range.length_bytes % kSectorBytes != 0) {
    return absl::InvalidArgumentError(fmt::format("offset={} and length={} must be multiples of {}",
                                                  range.offset_bytes, range.length_bytes,
                                                  kSectorBytes));
  }
  return range;
}

}  // namespace

WorkloadOptions make_sweep_options(Operation operation, ByteRange range) {
  return {.write_rate = operation == Operation::kWrite ? 1.0 : 0.0,
          .read_rate = operation == Operation::kRead ? 1.0 : 0.0,
          .depth = kSweepDepth,
          .block_sizes = {kMaxRequestBytes},
          .distribution = Distribution::kSequential,
          .range = range,
          .is_single_pass = true};
}

WorkloadOptions make_overwrite_options(ByteRange range) {
  return {.read_rate = 0,
          .depth = kOverwriteDepth,
          .block_sizes = {kOverwriteBytes},
          .distribution = Distribution::kUniform,
          .range = range,
          .is_single_pass = true};
}

absl::StatusOr<Workload> Workload::create(WorkloadOptions options, uint64_t volume_bytes,
                                          Clock::time_point start) {
  REMORA_ASSIGN_OR_RETURN(options.range, resolve_range(options.range, volume_bytes));
  if (options.write_rate + options.read_rate <= 0) {
    return absl::InvalidArgumentError("write_rate and read_rate are both 0");
  }
  for (const uint64_t size : options.block_sizes) {
    if (size == 0 || size % kSectorBytes != 0 || size > kMaxRequestBytes) {
      return absl::InvalidArgumentError(fmt::format(
          "block_size={} must be a multiple of {} up to {}", size, kSectorBytes, kMaxRequestBytes));
    }
  }
  if (const uint64_t extent_bytes = options.zipf_extent_bytes; extent_bytes != 0) {
    const uint64_t alignment_bytes = std::ranges::min(options.block_sizes);
    if (extent_bytes % alignment_bytes != 0 || options.range.length_bytes % extent_bytes != 0) {
      return absl::InvalidArgumentError(
          fmt::format("zipf_extent={} must be a multiple of block_size={} and divide length={}",
                      extent_bytes, alignment_bytes, options.range.length_bytes));
    }
  }
  return Workload(std::move(options), start);
}

Workload::Workload(WorkloadOptions options, Clock::time_point start)
    : options_(std::move(options)),
      random_(options_.seed),
      alignment_bytes_(std::ranges::min(options_.block_sizes)),
      position_count_(divide_rounding_up(options_.range.length_bytes, alignment_bytes_)),
      zipf_(position_count_, options_.zipf_exponent),
      extent_position_count_(std::max<uint64_t>(options_.zipf_extent_bytes / alignment_bytes_, 1)),
      scatter_stride_(choose_scatter_stride(position_count_ / extent_position_count_)),
      next_arrival_time_(start) {
  schedule_next_arrival();
}

bool Workload::is_finished() const {
  return options_.is_single_pass && sequential_bytes_ >= options_.range.length_bytes;
}

Clock::time_point Workload::get_next_arrival_time(int pending_count) const {
  const bool is_closed_loop = options_.depth > 0;
  if (is_finished() || pending_count >= (is_closed_loop ? options_.depth : kQueueDepth)) {
    return Clock::time_point::max();
  }
  return next_arrival_time_;
}

Arrival Workload::take_arrival(Clock::time_point now) {
  const double write_fraction = options_.write_rate / (options_.write_rate + options_.read_rate);
  const bool is_write = absl::Bernoulli(random_, write_fraction);
  const Arrival arrival{.operation = is_write ? Operation::kWrite : Operation::kRead,
                        .range = choose_range(),
                        .intended_time = options_.depth > 0 ? now : next_arrival_time_};
  schedule_next_arrival();
  return arrival;
}

ByteRange Workload::choose_range() {
  const uint64_t range_bytes = options_.range.length_bytes;
  uint64_t offset = 0;
  switch (options_.distribution) {
    case Distribution::kZipf: {
      const uint64_t rank = zipf_.draw_rank(random_);
      const uint64_t index_in_extent = rank % extent_position_count_;
      const __uint128_t product = __uint128_t{rank - index_in_extent} * scatter_stride_;
      const auto extent_start = static_cast<uint64_t>(product % position_count_);
      offset = (extent_start + index_in_extent) * alignment_bytes_;
      break;
    }
    case Distribution::kUniform:
      offset = (random_() % position_count_) * alignment_bytes_;
      break;
    case Distribution::kSequential:
      offset = sequential_bytes_ % range_bytes;
      break;
  }
  const uint64_t block_size = options_.block_sizes[random_() % options_.block_sizes.size()];
  const uint64_t length = std::min(block_size, range_bytes - offset);
  sequential_bytes_ += length;
  return {options_.range.offset_bytes + offset, length};
}

void Workload::schedule_next_arrival() {
  if (options_.depth > 0) return;
  const Seconds gap(absl::Exponential(random_, options_.write_rate + options_.read_rate));
  next_arrival_time_ = add_seconds(next_arrival_time_, gap);
}

}  // namespace remora::bench
