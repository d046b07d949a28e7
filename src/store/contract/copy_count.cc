#include "store/contract/copy_count.h"

#include <algorithm>
#include <limits>
#include <map>

#include "base/status_macros.h"
#include "proto/conversions.h"

namespace remora {
namespace {

// Returns the run of chunks, from `chunk`, in which the replica holds the same sequences.
Coverage::Run get_run(const ReplicaCoverage& replica, ChunkIndex chunk) {
  const ChunkSet& damaged_chunks = replica.damaged_chunks;
  if (damaged_chunks.contains(chunk)) return {damaged_chunks.find_first_missing(chunk), {}};
  Coverage::Run run = replica.coverage.get_run(chunk);
  const auto intervals = damaged_chunks.intervals();
  const auto next = std::ranges::upper_bound(intervals, chunk, {}, &ChunkSet::Interval::begin);
  if (next != intervals.end()) run.end_chunk = std::min(run.end_chunk, next->begin);
  return run;
}

// Returns the lowest number of `sets` that contain one sequence in [1, through].
int count_min_overlap(const std::map<std::string, SequenceSet>& sets, Sequence through) {
  std::map<Sequence, int> count_changes{{Sequence(1), 0}};
  for (const auto& [host, set] : sets) {
    for (const auto& [begin, end] : set.intervals()) {
      ++count_changes[std::max(begin, Sequence(1))];
      --count_changes[end];
    }
  }
  int count = 0;
  int min_count = std::numeric_limits<int>::max();
  for (const auto& [sequence, change] : count_changes) {
    if (sequence > through) break;
    count += change;
    min_count = std::min(min_count, count);
  }
  return min_count;
}

}  // namespace

absl::StatusOr<ReplicaCoverage> decode_replica_coverage(const std::string& host,
                                                        const proto::ReplicaReport& report,
                                                        uint64_t chunk_count) {
  REMORA_ASSIGN_OR_RETURN(auto coverage, Coverage::decode(report.coverage(), chunk_count));
  REMORA_ASSIGN_OR_RETURN(auto damaged_chunks,
                          decode_intervals<ChunkIndex>(report.damaged_chunks()));
  return ReplicaCoverage{host, std::move(coverage), std::move(damaged_chunks)};
}

// A host has two replicas if a failed store returned after its member was replaced.
int count_min_copies(std::span<const ReplicaCoverage* const> replicas, uint64_t chunk_count,
                     Sequence through) {
  int min_count = std::numeric_limits<int>::max();
  for (ChunkIndex chunk; chunk < ChunkIndex(chunk_count);) {
    ChunkIndex end_chunk(chunk_count);
    std::map<std::string, SequenceSet> sets;
    for (const ReplicaCoverage* replica : replicas) {
      const Coverage::Run run = get_run(*replica, chunk);
      end_chunk = std::min(end_chunk, run.end_chunk);
      sets[replica->host].add(run.sequences);
    }
    min_count = std::min(min_count, count_min_overlap(sets, through));
    chunk = end_chunk;
  }
  return min_count;
}

}  // namespace remora
