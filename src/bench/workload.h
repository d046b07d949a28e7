// The seeded sequence of requests that a guest sends.
#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <optional>
#include <random>
#include <vector>

#include "bench/clock.h"
#include "bench/volume_model.h"
#include "bench/zipf_distribution.h"

namespace remora::bench {

// The most requests that a guest has in flight: the default size of a virtio-blk queue.
inline constexpr int kQueueDepth = 256;
inline constexpr uint64_t kMaxRequestBytes = kMiB;

enum class Operation : uint8_t { kRead, kWrite };
enum class Distribution : uint8_t { kZipf, kUniform, kSequential };

// docs/bench.md describes these options.
struct WorkloadOptions {
  double write_rate = 20'000;
  double read_rate = 1'000;
  int depth = 0;  // Zero selects the open loop.
  std::vector<uint64_t> block_sizes = {kBlockBytes};
  Distribution distribution = Distribution::kZipf;
  double zipf_exponent = 0.99;
  uint64_t zipf_extent_bytes = 0;  // Zero scatters each offset separately.
  ByteRange range;                 // A length of zero extends to the end of the volume.
  uint64_t seed = 1;
  bool is_single_pass = false;  // Ends once the requests add up to the range's length.
};

// Reads or writes each byte of `range` once, in large requests.
WorkloadOptions make_sweep_options(Operation operation, ByteRange range);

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

 private:
  Workload(WorkloadOptions options, Clock::time_point start);

  ByteRange choose_range();
  void schedule_next_arrival();

  WorkloadOptions options_;
  std::mt19937_64 random_;
  // Random offsets are multiples of the smallest block size from the start of the range.
  uint64_t alignment_bytes_;
  uint64_t position_count_;
  ZipfDistribution zipf_;
  // Consecutive ranks fill an extent, and the extents are scattered.
  uint64_t extent_position_count_;
  uint64_t scatter_stride_;
  uint64_t sequential_bytes_ = 0;
  Clock::time_point next_arrival_time_;
};

}  // namespace remora::bench
