#include "store/store_recovery.h"

namespace remora::store {
namespace {

constexpr size_t kSliceSegments = 512;
constexpr size_t kSliceGroups = 64;
constexpr size_t kSliceRecords = 128;

std::map<ReplicaKey, uint64_t> find_synced_fill_numbers(const RecoveredLog& log) {
  std::map<ReplicaKey, uint64_t> fill_numbers;
  for (const DecodedBatch& batch : log.batches) {
    for (const LogRecord& record : batch.records) {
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
  if (record.is_external) retain_segment(segments, geometry.get_segment(record.address));
  state->apply(record);
  return true;
}

}  // namespace

StoreRecovery::StoreRecovery(const LoadedStore& store, SegmentTable& segments,
                             ReplicaTable& replicas)
    : store_(store),
      rows_(store.checkpoint.rows),
      segments_(segments),
      replicas_(replicas),
      synced_fill_numbers_(find_synced_fill_numbers(store.log)),
      next_group_(rows_.get_groups().begin()) {
  replicas_.raise_last_key(store.checkpoint.header.last_replica_key());
}

absl::StatusOr<bool> StoreRecovery::recover_slice() {
  absl::Status status;
  if (next_segment_ < rows_.get_segment_blocks().size()) {
    status = restore_segments();
  } else if (next_replica_ < store_.checkpoint.replicas.size()) {
    status = restore_replica();
  } else if (next_group_ != rows_.get_groups().end()) {
    status = restore_groups();
  } else if (next_batch_ < store_.log.batches.size()) {
    status = replay_batches();
  } else {
    retain_segment(segments_, store_.checkpoint.header.log_segment());
    return true;
  }
  if (!status.ok()) return status;
  return false;
}

absl::Status StoreRecovery::restore_segments() {
  const std::vector<uint32_t>& counts = rows_.get_segment_blocks();
  for (const size_t end = std::min(next_segment_ + kSliceSegments, counts.size());
       next_segment_ < end; ++next_segment_) {
    const uint32_t live_blocks = counts[next_segment_];
    if (live_blocks == 0) continue;
    if (!store_.geometry.is_data_segment(next_segment_) ||
        live_blocks > store_.geometry.segment_blocks) {
      return absl::DataLossError(
          fmt::format("segment {} cannot have {} live blocks", next_segment_, live_blocks));
    }
    segments_.load_segment(next_segment_, live_blocks);
  }
  return absl::OkStatus();
}

absl::Status StoreRecovery::restore_replica() {
  const auto& [key, message] = store_.checkpoint.replicas[next_replica_++];
  const ReplicaInfo info{ReplicaId(message.id()), VolumeId(message.volume_id()),
                         message.chunk_count()};
  if (key == 0 || replicas_.find_replica(key) != nullptr || !ReplicaState::is_valid(info) ||
      !replicas_.add_replica(key, info).decode(message)) {
    return make_malformed_row_error({Table::kReplica, key});
  }
  replicas_.find_replica(key)->get_map().set_merged_block_count(rows_.get_replica_blocks(key));
  return absl::OkStatus();
}

absl::Status StoreRecovery::restore_groups() {
  for (size_t count = 0; count < kSliceGroups && next_group_ != rows_.get_groups().end();
       ++count, ++next_group_) {
    const auto [key, index] = next_group_->first;
    const ChunkGroup& group = next_group_->second;
    // The journal may have emptied the groups of a replica that no longer exists.
    if (group.empty()) continue;
    ReplicaState* state = replicas_.find_replica(key);
    if (state == nullptr || index > get_group(ChunkIndex(state->get_info().chunk_count - 1))) {
      return make_malformed_row_error({Table::kChunkGroup, key, index});
    }
    state->get_map().load_group(index, group);
  }
  return absl::OkStatus();
}

absl::Status StoreRecovery::replay_batches() {
  for (size_t count = 0; count < kSliceRecords && next_batch_ < store_.log.batches.size();) {
    const DecodedBatch& batch = store_.log.batches[next_batch_++];
    retain_segment(segments_, store_.geometry.get_segment(batch.header.address));
    for (const LogRecord& record : batch.records) {
      if (get_fill_number(record.entry) > synced_fill_numbers_[record.replica_key]) continue;
      if (!replay_record(store_.geometry, record, segments_, replicas_)) {
        return absl::DataLossError(fmt::format("log commit {} has an invalid record for replica {}",
                                               batch.header.position, record.replica_key));
      }
    }
    count += 1 + batch.records.size();
  }
  return absl::OkStatus();
}

}  // namespace remora::store
