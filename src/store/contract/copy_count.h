// Counts the hosts that hold each committed write, from their replicas' coverage.
#pragma once

#include <span>
#include <string>

#include "store/contract/coverage.h"

namespace remora {

struct ReplicaCoverage {
  std::string host;
  Coverage coverage;
  ChunkSet damaged_chunks;  // These hold nothing.
};

// `report` is that of an inspection. The result omits the replica's tail.
absl::StatusOr<ReplicaCoverage> decode_replica_coverage(const std::string& host,
                                                        const proto::ReplicaReport& report,
                                                        uint64_t chunk_count);

// Returns the lowest number of hosts that cover a sequence of [1, through] in a chunk below
// `chunk_count`. `through` is not zero. The work grows with the number of runs of chunks.
int count_min_copies(std::span<const ReplicaCoverage* const> replicas, uint64_t chunk_count,
                     Sequence through);

}  // namespace remora
