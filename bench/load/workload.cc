#include "bench/load/workload.h"

#include <absl/random/distributions.h>
#include <fmt/core.h>

#include <algorithm>
#include <numbers>
#include <numeric>
#include <utility>

#include "base/status_macros.h"

namespace remora::bench {
namespace {

constexpr int kSweepDepth = 8;
constexpr int kOverwriteDepth = 64;
constexpr uint64_t kOverwriteBytes = 16 * kKiB;
// The rate within a burst, as a multiple of the mean rate.
constexpr double kBurstRateFactor = 20;

// Multiplying by a stride coprime to `count` permutes [0, count). One near the golden section
// spreads consecutive ranks evenly.
uint64_t choose_scatter_stride(uint64_t count) {
  auto stride = static_cast<uint64_t>(static_cast<double>(count) / std::numbers::phi);
  while (std::gcd(stride, count) != 1) ++stride;
  return stride;
}

uint64_t get_alignment_bytes(const WorkloadOptions& options) {
  return options.stride_bytes != 0 ? options.stride_bytes : std::ranges::min(options.block_sizes);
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

WorkloadOptions make_chunk_sweep_options(Operation operation) {
  WorkloadOptions options = make_sweep_options(operation, {});
  options.depth = kOverwriteDepth;
  options.block_sizes = {kBlockBytes};
  options.stride_bytes = kChunkBytes;
  return options;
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
  if (options.get_total_rate() <= 0) {
    return absl::InvalidArgumentError("write_rate and read_rate are both 0");
  }
  for (const uint64_t size : options.block_sizes) {
    if (size == 0 || size % kSectorBytes != 0 || size > kMaxRequestBytes) {
      return absl::InvalidArgumentError(fmt::format(
          "block_size={} must be a multiple of {} up to {}", size, kSectorBytes, kMaxRequestBytes));
    }
  }
  if (options.stride_bytes % kSectorBytes != 0 || options.stride_bytes > kGiB) {
    return absl::InvalidArgumentError(fmt::format("stride={} must be a multiple of {} up to {}",
                                                  options.stride_bytes, kSectorBytes, kGiB));
  }
  if (const uint64_t extent_bytes = options.zipf_extent_bytes; extent_bytes != 0) {
    const uint64_t alignment_bytes = get_alignment_bytes(options);
    if (extent_bytes % alignment_bytes != 0 || options.range.length_bytes % extent_bytes != 0) {
      return absl::InvalidArgumentError(
          fmt::format("zipf_extent={} must be a multiple of block_size={} and divide length={}",
                      extent_bytes, alignment_bytes, options.range.length_bytes));
    }
  }
  return Workload(std::move(options), volume_bytes, start);
}

Workload::Workload(WorkloadOptions options, uint64_t volume_bytes, Clock::time_point start)
    : options_(std::move(options)),
      volume_bytes_(volume_bytes),
      random_(options_.seed),
      alignment_bytes_(get_alignment_bytes(options_)),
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
  return inserted_write_time_.value_or(next_arrival_time_);
}

Arrival Workload::take_arrival(Clock::time_point now) {
  if (const auto time = std::exchange(inserted_write_time_, std::nullopt)) {
    return {Operation::kWrite, choose_range(Operation::kWrite), *time};
  }
  const Operation operation = choose_operation();
  const Arrival arrival{.operation = operation,
                        .range = choose_range(operation),
                        .intended_time = options_.depth > 0 ? now : next_arrival_time_};
  schedule_next_arrival();
  return arrival;
}

bool Workload::draw_event(double probability) {
  return probability > 0 && absl::Bernoulli(random_, probability);
}

Operation Workload::choose_operation() {
  double position = absl::Uniform(random_, 0.0, options_.get_total_rate());
  for (const auto& [operation, rate] : {std::pair(Operation::kRead, options_.read_rate),
                                        std::pair(Operation::kDiscard, options_.discard_rate),
                                        std::pair(Operation::kFlush, options_.flush_rate)}) {
    if (position < rate) return operation;
    position -= rate;
  }
  return Operation::kWrite;
}

// Relative to the start of the range.
uint64_t Workload::choose_offset(Distribution distribution) {
  const uint64_t range_bytes = options_.range.length_bytes;
  uint64_t offset = 0;
  switch (distribution) {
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
  if (draw_event(options_.unaligned_fraction)) {
    offset += absl::Uniform<uint64_t>(random_, 1, kBlockBytes / kSectorBytes) * kSectorBytes;
  }
  return std::min(offset, range_bytes - kSectorBytes);
}

ByteRange Workload::choose_range(Operation operation) {
  if (operation == Operation::kFlush) return {};
  const uint64_t block_size = options_.block_sizes[random_() % options_.block_sizes.size()];
  const bool is_read = operation == Operation::kRead;
  if (operation != Operation::kDiscard &&
      draw_event(is_read ? options_.scattered_read_fraction : options_.scattered_write_fraction)) {
    const uint64_t offset = random_() % get_chunk_count(volume_bytes_) * kChunkBytes;
    // A scattered write stays in the chunk's first block, which bounds the volume's space.
    return {offset,
            std::min({block_size, is_read ? block_size : kBlockBytes, volume_bytes_ - offset})};
  }
  const uint64_t offset = choose_offset(
      is_read && options_.has_uniform_reads ? Distribution::kUniform : options_.distribution);
  const uint64_t length = std::min(block_size, options_.range.length_bytes - offset);
  sequential_bytes_ += options_.stride_bytes != 0 ? options_.stride_bytes : length;
  return {options_.range.offset_bytes + offset, length};
}

void Workload::schedule_next_arrival() {
  if (options_.depth > 0) return;
  // The gap between bursts makes up for the short gaps within them, so the mean rate is unchanged.
  const double length = options_.burst_length;
  const double relative_gap = draw_event(1 - (1 / length))
                                  ? 1 / kBurstRateFactor
                                  : length - ((length - 1) / kBurstRateFactor);
  const Seconds gap(relative_gap * absl::Exponential(random_, options_.get_total_rate()));
  next_arrival_time_ = add_seconds(next_arrival_time_, gap);
}

}  // namespace remora::bench
