#include "bench/load/shape.h"

#include <algorithm>
#include <numeric>

#include "bench/load/text_report.h"

namespace remora::bench {
namespace {

constexpr uint64_t kLargeVolumeBytes = 500 * kGiB;
constexpr int kFullHostVolumeCount = 48;
constexpr int kBusyDatabaseCount = 4;
constexpr double kFullHostNeighbourRate = 7'000;
// The neighbours' sizes fall to a tenth. This exponent makes 48 volumes add up to 9.5 TiB.
constexpr double kSizeRatio = 0.1;
constexpr double kSizeExponent = 0.85;
constexpr uint64_t kMixedRangeBytes = 16 * kMiB;
constexpr int kLightGuestCount = 3;
constexpr double kLightGuestRate = 100;
constexpr size_t kNeighbourThreadCount = 16;
constexpr uint64_t kNeighbourRequestMemoryBytes = 8 * kMiB;
// Exceeds the number of VMs on a host, and the number of runs in a series.
constexpr uint64_t kSeedStride = 1'000;

Shape make_large_shape() {
  return {.size_bytes = kLargeVolumeBytes,
          .workload = {.read_rate = 5'000,
                       .range = {0, kGiB},
                       .covers_all_chunks = true,
                       .scattered_read_fraction = 1}};
}

Shape make_full_host_shape(int database_count) {
  Shape shape = make_large_shape();
  shape.database_count = database_count;
  shape.neighbour_count = kFullHostVolumeCount - database_count;
  shape.neighbour_size_bytes = kLargeVolumeBytes;
  shape.neighbour_rate = kFullHostNeighbourRate / shape.neighbour_count / 2;
  shape.is_full_host = true;
  return shape;
}

WorkloadOptions make_mixed_workload(double request_rate) {
  WorkloadOptions workload{.write_rate = 0.47 * request_rate,
                           .read_rate = 0.47 * request_rate,
                           .discard_rate = 0.01 * request_rate,
                           .flush_rate = 0.05 * request_rate,
                           .burst_length = 8,
                           .block_sizes = {},
                           .stride_bytes = kBlockBytes,
                           .unaligned_fraction = 0.05,
                           .range = {0, kMixedRangeBytes},
                           .covers_all_chunks = true,
                           .scattered_read_fraction = 0.5,
                           .scattered_write_fraction = 0.2};
  const std::map<uint64_t, size_t> size_percentages = {
      {kSectorBytes, 5}, {4 * kKiB, 55},  {8 * kKiB, 12}, {16 * kKiB, 12},
      {64 * kKiB, 11},   {256 * kKiB, 4}, {kMiB, 1}};
  for (const auto& [size_bytes, percentage] : size_percentages) {
    workload.block_sizes.insert(workload.block_sizes.end(), percentage, size_bytes);
  }
  return workload;
}

uint64_t scale_size(uint64_t size_bytes, double factor) {
  if (factor == 1) return size_bytes;
  return static_cast<uint64_t>(std::ceil(static_cast<double>(size_bytes) * factor / kChunkBytes)) *
         kChunkBytes;
}

// `vm_index` is unique in the run. The first database keeps the shape's seed.
InstancePlan apply_shape(InstancePlan plan, const Shape& shape, uint64_t vm_index) {
  WorkloadOptions& workload = plan.workload;
  workload.seed = shape.workload.seed + (vm_index * kSeedStride);
  plan.size_bytes = scale_size(plan.size_bytes, shape.scale);
  uint64_t& length_bytes = workload.range.length_bytes;
  length_bytes = scale_size(length_bytes, shape.scale);
  if (workload.covers_all_chunks) length_bytes = std::min(length_bytes, plan.size_bytes);
  workload.scale_rates(shape.scale);
  return plan;
}

InstancePlan plan_neighbour(const Shape& shape, const char* group, uint64_t vm_index,
                            uint64_t size_bytes, const WorkloadOptions& workload) {
  return apply_shape({group,
                      size_bytes,
                      workload,
                      {kFirstSleepingThreadIndex + (vm_index % kNeighbourThreadCount),
                       kNeighbourRequestMemoryBytes}},
                     shape, vm_index);
}

InstancePlan plan_uniform_neighbour(const Shape& shape, const char* group, uint64_t vm_index) {
  return plan_neighbour(shape, group, vm_index, shape.neighbour_size_bytes,
                        {.write_rate = shape.neighbour_rate, .read_rate = shape.neighbour_rate});
}

// The neighbour of rank n has 1/n of the first one's rate. The seed assigns the ranks.
std::vector<double> draw_request_rates(const Shape& shape) {
  std::vector<double> rates(shape.neighbour_count);
  std::ranges::generate(rates, [rank = 0]() mutable { return 1.0 / ++rank; });
  const double factor =
      2 * shape.neighbour_rate * shape.neighbour_count / std::reduce(rates.begin(), rates.end());
  for (double& rate : rates) rate *= factor;
  std::ranges::shuffle(rates, std::mt19937_64(shape.workload.seed));
  return rates;
}

// The first kBusyDatabaseCount volumes have the full size, so `host` and `busy` have the same ones.
uint64_t get_neighbour_size(const Shape& shape, int vm_index) {
  const int step_count =
      std::max(shape.database_count + shape.neighbour_count - kBusyDatabaseCount, 1);
  const double step = std::max(vm_index + 1 - kBusyDatabaseCount, 0);
  return scale_size(shape.neighbour_size_bytes,
                    std::pow(kSizeRatio, std::pow(step / step_count, kSizeExponent)));
}

}  // namespace

const std::map<std::string, Shape>& get_named_shapes() {
  static const std::map<std::string, Shape> kShapes = {
      {"small", Shape()},
      {"large", make_large_shape()},
      {"host", make_full_host_shape(1)},
      {"busy", make_full_host_shape(kBusyDatabaseCount)}};
  return kShapes;
}

std::vector<InstancePlan> plan_source_instances(const Shape& shape) {
  std::vector<InstancePlan> plans;
  while (std::ssize(plans) < shape.database_count) {
    plans.push_back(apply_shape({kDatabaseGroup, shape.size_bytes, shape.workload, {plans.size()}},
                                shape, plans.size()));
  }
  for (const double rate : draw_request_rates(shape)) {
    const auto index = static_cast<int>(plans.size());
    plans.push_back(shape.is_full_host
                        ? plan_neighbour(shape, kSourceNeighbourGroup, index,
                                         get_neighbour_size(shape, index),
                                         make_mixed_workload(rate))
                        : plan_uniform_neighbour(shape, kSourceNeighbourGroup, index));
  }
  return plans;
}

std::vector<InstancePlan> plan_destination_instances(const Shape& shape, size_t host_index) {
  std::vector<InstancePlan> plans(shape.is_full_host ? kLightGuestCount : shape.neighbour_count);
  uint64_t index = kSeedStride + (host_index * plans.size());
  for (InstancePlan& plan : plans) {
    plan = shape.is_full_host
               ? plan_neighbour(shape, kDestinationNeighbourGroup, index, kMixedRangeBytes,
                                make_mixed_workload(kLightGuestRate))
               : plan_uniform_neighbour(shape, kDestinationNeighbourGroup, index);
    ++index;
  }
  return plans;
}

uint64_t estimate_data_bytes(const InstancePlan& plan) {
  const uint64_t range_bytes = plan.workload.range.length_bytes;
  if (range_bytes == 0) return plan.size_bytes;
  return range_bytes +
         (plan.workload.covers_all_chunks ? get_chunk_count(plan.size_bytes) * kBlockBytes : 0);
}

}  // namespace remora::bench
