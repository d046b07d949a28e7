// The seeded sequence of requests that a guest sends.
#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <optional>
#include <random>
#include <vector>

#include "bench/load/clock.h"
#include "bench/load/volume_model.h"
#include "bench/load/zipf_distribution.h"

namespace remora::bench {

// The most requests in flight in an open loop: the default size of a virtio-blk queue.
inline constexpr int kQueueDepth = 256;
// The same in a closed loop: the largest size of such a queue.
inline constexpr int kMaxDepth = 1024;
inline constexpr uint64_t kMaxRequestBytes = kMiB;

enum class Operation : uint8_t { kRead, kWrite, kDiscard, kFlush };
enum class Distribution : uint8_t { kZipf, kUniform, kSequential };

// docs/remora-bench.md describes these options.
struct WorkloadOptions {
  double write_rate = 20'000;
  double read_rate = 1'000;
  double discard_rate = 0;
  double flush_rate = 0;
  double burst_length = 1;  // The mean number of requests in a burst.
  int depth = 0;            // Zero selects the open loop.
  std::vector<uint64_t> block_sizes = {kBlockBytes};
  uint64_t stride_bytes = 0;  // Offsets are multiples of it. Zero follows `block_sizes`.
  double unaligned_fraction = 0;
  Distribution distribution = Distribution::kZipf;
  bool has_uniform_reads = false;  // `distribution` then applies only to the other requests.
  double zipf_exponent = 0.99;
  uint64_t zipf_extent_bytes = 0;  // Zero scatters each offset separately.
  ByteRange range;                 // A length of zero extends to the end of the volume.
  // The prefill and the read-back also cover the first block of each chunk of the volume.
  bool covers_all_chunks = false;
  // These fractions of the requests go to the start of any chunk of the volume, instead of `range`.
  double scattered_read_fraction = 0;
  double scattered_write_fraction = 0;
  uint64_t seed = 1;
  bool is_single_pass = false;  // Ends once the requests add up to the range's length.

  double get_total_rate() const { return write_rate + read_rate + discard_rate + flush_rate; }
  void scale_rates(double factor) {
    for (double* rate : {&write_rate, &read_rate, &discard_rate, &flush_rate}) *rate *= factor;
  }
};

// Reads or writes each byte of `range` once, in large requests.
WorkloadOptions make_sweep_options(Operation operation, ByteRange range);

// Reads or writes the first block of each chunk once.
WorkloadOptions make_chunk_sweep_options(Operation operation);

// Writes as many bytes as `range` has, at random offsets.
WorkloadOptions make_overwrite_options(ByteRange range);

struct Arrival {
  Operation operation = Operation::kRead;
  ByteRange range;
  Clock::time_point intended_time;
};

class Workload {
 public:
  // Fails with kInvalidArgument if `options` do not fit the volume. Arrivals begin at `start`.
  static absl::StatusOr<Workload> create(WorkloadOptions options, uint64_t volume_bytes,
                                         Clock::time_point start);

  bool is_finished() const;
  // When the next request is due; time_point::max() if it waits for a completion or none is left.
  // The open loop's schedule is independent of completions, so a stall accumulates arrivals.
  Clock::time_point get_next_arrival_time(int pending_count) const;
  // Call only if get_next_arrival_time() <= now.
  Arrival take_arrival(Clock::time_point now);
  // Adds a write that is due at `now`, ahead of the schedule.
  void insert_write(Clock::time_point now) { inserted_write_time_ = now; }

 private:
  Workload(WorkloadOptions options, uint64_t volume_bytes, Clock::time_point start);

  bool draw_event(double probability);
  Operation choose_operation();
  uint64_t choose_offset(Distribution distribution);
  ByteRange choose_range(Operation operation);
  void schedule_next_arrival();

  WorkloadOptions options_;
  uint64_t volume_bytes_;
  std::mt19937_64 random_;
  // Random offsets are multiples of this from the start of the range.
  uint64_t alignment_bytes_;
  uint64_t position_count_;
  ZipfDistribution zipf_;
  // Consecutive ranks fill an extent, and the extents are scattered.
  uint64_t extent_position_count_;
  uint64_t scatter_stride_;
  uint64_t sequential_bytes_ = 0;
  Clock::time_point next_arrival_time_;
  std::optional<Clock::time_point> inserted_write_time_;
};

}  // namespace remora::bench
