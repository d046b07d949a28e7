#include "store/store_recovery.h"

namespace remora::store {
namespace {

absl::Status restore_checkpoint(const LoadedStore& store, SegmentTable& segments,
                                ReplicaTable& replicas) {
  for (const auto& [segment, live_blocks] : store.checkpoint.live_counts) {
    if (!store.geometry.is_data_segment(segment) || live_blocks == 0 ||
        live_blocks > store.geometry.segment_blocks) {
      return make_malformed_row_error({Table::kSegmentUsage, segment});
    }
    segments.load_segment(segment, live_blocks);
  }
  replicas.raise_last_key(store.checkpoint.header.last_replica_key());
  for (const auto& [key, message] : store.checkpoint.replicas) {
    const ReplicaInfo info{ReplicaId(message.id()), VolumeId(message.volume_id()),
                           message.chunk_count()};
    if (key == 0 || replicas.find_replica(key) != nullptr || !ReplicaState::is_valid(info) ||
        !replicas.add_replica(key, info).decode(message)) {
      return make_malformed_row_error({Table::kReplica, key});
    }
  }
  for (const auto& [key, group] : store.checkpoint.groups) {
    ReplicaState* state = replicas.find_replica(key.owner);
    if (state == nullptr || key.index > get_group(ChunkIndex(state->get_info().chunk_count - 1))) {
      return make_malformed_row_error(key);
    }
    state->get_map().load_group(key.index, group);
  }
  return absl::OkStatus();
}

std::map<ReplicaKey, uint64_t> find_synced_fill_numbers(const RecoveredLog& log) {
  std::map<ReplicaKey, uint64_t> fill_numbers;
  for (const DecodedCommit& commit : log.commits) {
    for (const LogRecord& record : commit.records) {
      if (const auto* entry = std::get_if<FillSyncedEntry>(&record.entry)) {
        fill_numbers[record.replica_key] = entry->fill_number;
      }
    }
  }
  return fill_numbers;
}

uint64_t get_fill_number(const LogEntry& entry) {
  if (const auto* run = std::get_if<FillRunEntry>(&entry)) return run->fill_number;
  if (const auto* coverage = std::get_if<FillCoverageEntry>(&entry)) return coverage->fill_number;
  return 0;
}

// Keeps a segment from reuse until the checkpoint that ends recovery has finished.
void retain_segment(SegmentTable& segments, SegmentIndex segment) {
  segments.hold(segment);
  segments.release(segment);
}

bool replay_record(const Geometry& geometry, const LogRecord& record, SegmentTable& segments,
                   ReplicaTable& replicas) {
  if (const auto* entry = std::get_if<CreateEntry>(&record.entry)) {
    if (record.replica_key <= replicas.get_last_key() || !ReplicaState::is_valid(entry->info)) {
      return false;
    }
    replicas.add_replica(record.replica_key, entry->info);
  }
  ReplicaState* state = replicas.find_replica(record.replica_key);
  if (state == nullptr || !state->is_valid(record)) return false;
  const auto* run = std::get_if<FillRunEntry>(&record.entry);
  if (run != nullptr && run->address != Address()) {
    retain_segment(segments, geometry.get_segment(run->address));
  }
  state->apply(record);
  return true;
}

}  // namespace

absl::Status recover_state(const LoadedStore& store, SegmentTable& segments,
                           ReplicaTable& replicas) {
  if (absl::Status status = restore_checkpoint(store, segments, replicas); !status.ok()) {
    return status;
  }
  retain_segment(segments, store.checkpoint.header.log_segment());
  std::map<ReplicaKey, uint64_t> synced_fill_numbers = find_synced_fill_numbers(store.log);
  for (const DecodedCommit& commit : store.log.commits) {
    retain_segment(segments, store.geometry.get_segment(commit.header.address));
    for (const LogRecord& record : commit.records) {
      if (get_fill_number(record.entry) > synced_fill_numbers[record.replica_key]) continue;
      if (!replay_record(store.geometry, record, segments, replicas)) {
        return absl::DataLossError(fmt::format("log commit {} has an invalid record for replica {}",
                                               commit.header.position, record.replica_key));
      }
    }
  }
  return absl::OkStatus();
}

}  // namespace remora::store
