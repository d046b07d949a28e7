#include "placement/health/volume_health.h"

#include <algorithm>
#include <set>
#include <vector>

#include "base/error.h"
#include "metadata/clones.h"
#include "metadata/serials.h"
#include "placement/health/chunk_map.h"
#include "placement/planning/planner.h"
#include "proto/conversions.h"
#include "replication/record/witnesses.h"
#include "store/contract/copy_count.h"

namespace remora::placement {
namespace {

// What one reachable member holds.
struct Holding {
  const proto::Member* member;
  ReplicaCoverage replica;  // Including the tail.
  ChunkBitmap data_chunks;
  ChunkSet complete_chunks;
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
  auto replica = decode_replica_coverage(member.host(), report, chunk_count);
  // The replica may have grown since `record` was read.
  auto data_chunks =
      ChunkBitmap::decode(inspection.data_chunks(), get_chunk_count(kMaxVolumeBytes));
  if (!replica.ok()) return replica.status();
  if (!data_chunks.ok()) return data_chunks.status();
  for (const proto::EpochTail& tail : report.tails()) {
    const auto sequences = decode_tail(record, tail);
    if (!sequences.ok()) return sequences.status();
    replica->coverage.add(ChunkIndex(0), ChunkIndex(chunk_count), *sequences);
  }
  ChunkSet complete_chunks{ChunkIndex(0), ChunkIndex(chunk_count)};
  complete_chunks.remove(replica->coverage.find_incomplete_chunks(commit_point));
  complete_chunks.remove(replica->damaged_chunks);
  // The members learn of the first commits later than the guest.
  if (!inspection.has_report()) complete_chunks = {};
  return Holding{&member, *std::move(replica), *std::move(data_chunks), std::move(complete_chunks)};
}

int count_durable_copies(const std::vector<Holding>& holdings, uint64_t chunk_count,
                         Sequence commit_point) {
  if (commit_point == Sequence()) {
    std::set<std::string> hosts;
    for (const Holding& holding : holdings) {
      if (holding.member->role() != proto::ROLE_SPARE) hosts.insert(holding.member->host());
    }
    return static_cast<int>(hosts.size());
  }
  std::vector<const ReplicaCoverage*> replicas;
  replicas.reserve(holdings.size());
  for (const Holding& holding : holdings) replicas.push_back(&holding.replica);
  return count_min_copies(replicas, chunk_count, commit_point);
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
  status.set_spreads_over_zones(record.spreads_over_zones());
  *status.mutable_labels() = record.labels();
  status.set_serial(metadata::get_serial(record));
  if (record.attachment().has_vm()) {
    *status.mutable_vm() = record.attachment().vm();
    status.mutable_vm()->clear_is_incoming();
    status.mutable_vm()->clear_source_job_id();
    status.mutable_vm()->clear_memory_snapshot_id();
  }
  status.set_is_importing(record.is_importing());
  status.set_parent(metadata::get_parent_name(record));
  status.set_is_flattening(record.lineage().is_flattening());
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

// Of snapshots with the same sequence, the oldest gets the retained bytes.
void add_snapshots(const proto::VolumeRecord& record, const Inspections& inspections,
                   proto::VolumeStatus& status) {
  const proto::InspectReplicaResponse* source = nullptr;
  for (const auto& [id, inspection] : inspections) {
    const uint64_t covered_through = inspection.report().covered_through();
    if (source == nullptr ? covered_through >= record.snapshot_stamp()
                          : covered_through > source->report().covered_through())
      source = &inspection;
  }
  std::map<uint64_t, uint64_t> retained_bytes;  // By sequence.
  if (source != nullptr) {
    status.set_retained_bytes(source->retained_bytes());
    for (const auto& part : source->retained_parts())
      retained_bytes[part.snapshot()] = part.size_bytes();
  }
  for (const proto::Snapshot& snapshot : record.snapshots()) {
    proto::SnapshotStatus& entry = *status.add_snapshots() = describe_snapshot(record, snapshot);
    if (source != nullptr)
      entry.set_retained_bytes(std::exchange(retained_bytes[snapshot.sequence()], 0));
  }
}

}  // namespace

proto::SnapshotStatus describe_snapshot(const proto::VolumeRecord& record,
                                        const proto::Snapshot& snapshot) {
  proto::SnapshotStatus status;
  status.set_volume(record.name());
  status.set_name(snapshot.name());
  status.set_id(snapshot.id());
  status.set_size_bytes(snapshot.size_bytes());
  status.set_unix_time_us(snapshot.unix_time_us());
  *status.mutable_attached_hosts() = snapshot.attached_hosts();
  status.set_is_deleting(snapshot.deletion_id() != 0);
  return status;
}

Sequence find_commit_point(const proto::VolumeRecord& record, const Inspections& inspections) {
  uint64_t commit_point = std::max(record.last_end(), record.committed_sequence());
  for (const auto& [replica, inspection] : inspections) {
    commit_point = std::max(commit_point, inspection.report().commit_point());
  }
  return Sequence(commit_point);
}

absl::StatusOr<proto::VolumeStatus> compute_volume_status(const proto::VolumeRecord& record,
                                                          const Inspections& inspections,
                                                          Sequence commit_point, bool is_snapshot) {
  std::vector<Holding> holdings;
  ChunkBitmap data_chunks;
  for (const proto::Member& member : record.members()) {
    const auto inspection = inspections.find(ReplicaId(member.replica_id()));
    if (inspection == inspections.end()) continue;
    auto holding = decode_holding(record, member, inspection->second, commit_point);
    if (!holding.ok()) {
      return absl::InternalError(fmt::format("host '{}' sent a malformed replica report: {}",
                                             member.host(), format_status(holding.status())));
    }
    data_chunks.add(holding->data_chunks);
    holdings.push_back(*std::move(holding));
  }

  const ChunkSet allocated_chunks = convert_to_intervals(data_chunks);
  proto::VolumeStatus status = describe_record(record);
  add_snapshots(record, inspections, status);
  // As in a takeover: three silent hosts may hold committed writes that no answer mentions, but the
  // record shows those to which an excluded member has contributed.
  const int silent_host_count = count_member_hosts(record, [&](const proto::Member& member) {
    return !member.is_excluded() && !inspections.contains(ReplicaId(member.replica_id()));
  });
  const bool is_end_known =
      is_snapshot || record.opened_epoch() == 0 || silent_host_count < kCopyCount;
  if (is_end_known) {
    status.set_min_durable_copies(
        count_durable_copies(holdings, get_chunk_count(record.size_bytes()), commit_point));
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
    entry.set_damaged_chunk_count(holding->replica.damaged_chunks.count_values());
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
