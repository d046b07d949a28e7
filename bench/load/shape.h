// The VMs of a drain: their volumes and workloads. docs/bench.md describes the named shapes.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "bench/load/session.h"

namespace remora::bench {

inline constexpr const char* kSourceNeighbourGroup = "source_neighbours";
inline constexpr const char* kDestinationNeighbourGroup = "destination_neighbours";

struct Shape {
  int database_count = 1;
  uint64_t size_bytes = kGiB;
  WorkloadOptions workload;
  int neighbour_count = 2;
  uint64_t neighbour_size_bytes = 128 * kMiB;  // Of the largest.
  double neighbour_rate = 500;                 // Half the mean request rate.
  // The neighbours differ in size and rate and have a mixed workload, and every other host has
  // light guests.
  bool is_full_host = false;
  double scale = 1;  // Multiplies all sizes and rates.
};

const std::map<std::string, Shape>& get_named_shapes();

// The VMs of the drained host: the databases, then the neighbours from the largest.
std::vector<InstancePlan> plan_source_instances(const Shape& shape);
// The VMs that a destination already has. `host_index` makes their seeds distinct.
std::vector<InstancePlan> plan_destination_instances(const Shape& shape, size_t host_index);

// The size of one copy after the prefill.
uint64_t estimate_data_bytes(const InstancePlan& plan);

}  // namespace remora::bench
