#include "placement/health/volume_health.h"

#include <algorithm>
#include <limits>
#include <set>
#include <vector>

#include "metadata/serials.h"
#include "placement/health/chunk_map.h"
#include "placement/planning/planner.h"
#include "proto/conversions.h"
#include "store/contract/coverage.h"

namespace remora::placement {
namespace {

// What one reachable member holds.
struct Holding {
  const proto::Member* member;
  Coverage coverage;  // Including the tail.
  ChunkSet damaged_chunks;
  ChunkBitmap data_chunks;
  ChunkSet complete_chunks;

  // Returns the run of chunks, from `chunk`, in which the member holds the same sequences.
  Coverage::Run get_run(ChunkIndex chunk) const {
    if (damaged_chunks.contains(chunk)) return {damaged_chunks.find_first_missing(chunk), {}};
    Coverage::Run run = coverage.get_run(chunk);
    const auto intervals = damaged_chunks.intervals();
    const auto next = std::ranges::upper_bound(intervals, chunk, {}, &ChunkSet::Interval::begin);
    if (next != intervals.end()) run.end_chunk = std::min(run.end_chunk, next->begin);
    return run;
  }
};

// Tail records past their epoch's end were never committed, and a later epoch reuses the sequences.
absl::StatusOr<SequenceSet> decode_tail(const proto::VolumeRecord& record,
                                        const proto::EpochTail& tail) {
  absl::StatusOr<SequenceSet> sequences = decode_intervals<Sequence>(tail.sequences());
  const auto end = std::ranges::find(record.ends(), tail.epoch(), &proto::EpochEnd::epoch);
  if (sequences.ok() && end != record.ends().end()) {
    sequences->intersect(SequenceSet(Sequence(1), Sequence(end->sequence()) + 1));
  }
  return sequences;
}

absl::StatusOr<Holding> decode_holding(const proto::VolumeRecord& record,
                                       const proto::Member& member,
                                       const proto::InspectReplicaResponse& inspection,
                                       Sequence commit_point) {
  const uint64_t chunk_count = get_chunk_count(record.size_bytes());
  const proto::ReplicaReport& report = inspection.report();
  auto coverage = Coverage::decode(report.coverage(), chunk_count);
  auto damaged_chunks = decode_intervals<ChunkIndex>(report.damaged_chunks());
  // The replica may have grown since `record` was read.
  auto data_chunks =
      ChunkBitmap::decode(inspection.data_chunks(), get_chunk_count(kMaxVolumeBytes));
  if (!coverage.ok()) return coverage.status();
  if (!damaged_chunks.ok()) return damaged_chunks.status();
  if (!data_chunks.ok()) return data_chunks.status();
  for (const proto::EpochTail& tail : report.tails()) {
    const auto sequences = decode_tail(record, tail);
    if (!sequences.ok()) return sequences.status();
    coverage->add(ChunkIndex(0), ChunkIndex(chunk_count), *sequences);
  }
  ChunkSet complete_chunks{ChunkIndex(0), ChunkIndex(chunk_count)};
  complete_chunks.remove(coverage->find_incomplete_chunks(commit_point));
  complete_chunks.remove(*damaged_chunks);
  return Holding{&member, *std::move(coverage), *std::move(damaged_chunks), *std::move(data_chunks),
                 std::move(complete_chunks)};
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

// Counts hosts. One has two members if a failed store returned after its member was replaced.
int count_min_copies(const std::vector<Holding>& holdings, uint64_t chunk_count,
                     Sequence commit_point) {
  if (commit_point == Sequence()) {
    std::set<std::string> hosts;
    for (const Holding& holding : holdings) {
      if (holding.member->role() != proto::ROLE_SPARE) hosts.insert(holding.member->host());
    }
    return static_cast<int>(hosts.size());
  }
  int min_count = std::numeric_limits<int>::max();
  for (ChunkIndex chunk; chunk < ChunkIndex(chunk_count);) {
    ChunkIndex end_chunk(chunk_count);
    std::map<std::string, SequenceSet> sets;
    for (const Holding& holding : holdings) {
      Coverage::Run run = holding.get_run(chunk);
      end_chunk = std::min(end_chunk, run.end_chunk);
      sets[holding.member->host()].add(run.sequences);
    }
    min_count = std::min(min_count, count_min_overlap(sets, commit_point));
    chunk = end_chunk;
  }
  return min_count;
}

ChunkSet convert_to_intervals(const ChunkBitmap& bitmap) {
  ChunkSet chunks;
  for (auto chunk = bitmap.find_first(); chunk; chunk = bitmap.find_first(chunks.get_end())) {
    chunks.add(*chunk, bitmap.find_first_missing(*chunk));
  }
  return chunks;
}

double compute_completeness(const Holding& holding, const ChunkSet& allocated_chunks) {
  if (allocated_chunks.empty()) return holding.member->role() == proto::ROLE_SPARE ? 0 : 1;
  ChunkSet complete_chunks = holding.complete_chunks;
  complete_chunks.intersect(allocated_chunks);
  return static_cast<double>(complete_chunks.count_values()) /
         static_cast<double>(allocated_chunks.count_values());
}

proto::VolumeStatus describe_record(const proto::VolumeRecord& record) {
  proto::VolumeStatus status;
  status.set_name(record.name());
  status.set_volume_id(record.id());
  status.set_size_bytes(record.size_bytes());
  status.set_epoch(record.epoch());
  *status.mutable_limits() = record.limits();
  status.set_serial(metadata::get_serial(record));
  if (record.attachment().has_vm()) *status.mutable_vm() = record.attachment().vm();
  status.set_is_importing(record.is_importing());
  if (has_guest(record)) {
    status.set_owner(record.attachment().host());
    status.set_migration_destination(record.successor().attachment().host());
  }
  return status;
}

proto::ChunkMap map_local_chunks(const proto::VolumeStatus& status,
                                 const std::vector<Holding>& holdings,
                                 const ChunkSet& allocated_chunks) {
  const std::string& host =
      status.migration_destination().empty() ? status.owner() : status.migration_destination();
  const auto holding =
      std::ranges::find(holdings, host, [](const Holding& other) { return other.member->host(); });
  proto::ChunkMap map =
      make_chunk_map(get_chunk_count(status.size_bytes()), allocated_chunks,
                     holding != holdings.end() ? holding->complete_chunks : ChunkSet());
  map.set_host(host);
  return map;
}

}  // namespace

Sequence find_commit_point(const proto::VolumeRecord& record, const Inspections& inspections) {
  uint64_t commit_point = record.last_end();
  for (const auto& [replica, inspection] : inspections) {
    commit_point = std::max(commit_point, inspection.report().commit_point());
  }
  return Sequence(commit_point);
}

absl::StatusOr<proto::VolumeStatus> compute_volume_status(const proto::VolumeRecord& record,
                                                          const Inspections& inspections,
                                                          Sequence commit_point) {
  std::vector<Holding> holdings;
  ChunkBitmap data_chunks;
  for (const proto::Member& member : record.members()) {
    const auto inspection = inspections.find(ReplicaId(member.replica_id()));
    if (inspection == inspections.end()) continue;
    auto holding = decode_holding(record, member, inspection->second, commit_point);
    if (!holding.ok()) {
      return absl::InternalError(fmt::format("host '{}' sent a malformed replica report: {}",
                                             member.host(), holding.status().ToString()));
    }
    data_chunks.add(holding->data_chunks);
    holdings.push_back(*std::move(holding));
  }

  const ChunkSet allocated_chunks = convert_to_intervals(data_chunks);
  proto::VolumeStatus status = describe_record(record);
  // Three silent members may hold committed writes that no answer mentions.
  const bool is_end_known =
      record.opened_epoch() == 0 || record.members_size() - std::ssize(holdings) < kCopyCount;
  if (is_end_known) {
    status.set_min_durable_copies(
        count_min_copies(holdings, get_chunk_count(record.size_bytes()), commit_point));
  } else {
    status.set_min_durable_copies(0);
    status.set_wait_reason("three members are unreachable or lost, and may hold the latest writes");
  }
  // Otherwise the chunks of some committed write are unknown.
  const bool is_content_known = record.opened_epoch() == 0 || status.min_durable_copies() > 0;
  if (is_content_known) {
    status.set_allocated_bytes(allocated_chunks.count_values() * kChunkBytes);
    *status.mutable_chunk_map() = map_local_chunks(status, holdings, allocated_chunks);
    status.set_locality(0);
  }
  for (const proto::Member& member : record.members()) {
    proto::VolumeStatus::MemberStatus& entry = *status.add_members();
    entry.set_host(member.host());
    entry.set_role(member.role());
    if (is_content_known) entry.set_completeness(0);
    const auto holding = std::ranges::find(holdings, &member, &Holding::member);
    if (holding == holdings.end()) continue;
    const auto& inspection = inspections.at(ReplicaId(member.replica_id()));
    entry.set_is_reachable(true);
    entry.set_damaged_chunk_count(holding->damaged_chunks.count_values());
    entry.set_filled_bytes(inspection.filled_bytes());
    entry.set_filled_chunk_count(inspection.filled_chunk_count());
    if (!is_content_known) continue;
    entry.set_completeness(compute_completeness(*holding, allocated_chunks));
    if (member.host() == status.owner()) {
      status.set_locality(std::max(status.locality(), entry.completeness()));
    }
  }
  return status;
}

}  // namespace remora::placement
