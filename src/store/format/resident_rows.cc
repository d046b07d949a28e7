#include "store/format/resident_rows.h"

#include <algorithm>

#include "base/status_macros.h"

namespace remora::store {
namespace {

constexpr uint32_t kSegmentsPerGroup = 256;
// A row costs about as many bytes as this many changes in the journal.
constexpr size_t kChangesPerRow = 32;
constexpr size_t kAlwaysWrittenRowCount = 3;

uint32_t get_slot(uint32_t owner, uint32_t index) {
  return (owner + index) % ResidentRows::kJournalSlotCount;
}

}  // namespace

absl::Status ResidentRows::load_rows(MapReader& reader, uint64_t checkpoint_number,
                                     uint64_t segment_count) {
  proto::ChunkGroup message;
  absl::Status status =
      scan_table(reader, Table::kChunkGroup, std::nullopt, message, [&](const RowKey& key) {
        absl::StatusOr<ChunkGroup> group = decode_group(key, message);
        if (!group.ok() || !std::in_range<GroupIndex>(key.index))
          return make_malformed_row_error(key);
        groups_.emplace_hint(groups_.end(), std::pair(key.owner, key.index), *std::move(group));
        return absl::OkStatus();
      });
  if (status.ok()) status = loaded_deletions_.load_rows(reader);
  if (status.ok()) status = load_segments(reader, segment_count);
  if (status.ok()) status = load_journal(reader, checkpoint_number, segment_count);
  return status.ok() ? load_replicas(reader) : status;
}

absl::Status ResidentRows::load_segments(MapReader& reader, uint64_t segment_count) {
  proto::SegmentGroup group;
  absl::Status status =
      scan_table(reader, Table::kSegmentGroup, std::nullopt, group, [&](const RowKey& key) {
        const uint64_t first = uint64_t{key.owner} * kSegmentsPerGroup;
        if (first + group.live_blocks_size() > segment_count) return make_malformed_row_error(key);
        segment_blocks_.resize(first);
        segment_blocks_.insert(segment_blocks_.end(), group.live_blocks().begin(),
                               group.live_blocks().end());
        return absl::OkStatus();
      });
  proto::SegmentUsage usage;
  status.Update(
      scan_table(reader, Table::kSegmentUsage, std::nullopt, usage, [&](const RowKey& key) {
        if (key.owner >= segment_count) return make_malformed_row_error(key);
        set_segment_blocks(key.owner, usage.live_blocks());
        version_one_segments_.push_back(key.owner);
        return absl::OkStatus();
      }));
  return status;
}

absl::Status ResidentRows::load_journal(MapReader& reader, uint64_t checkpoint_number,
                                        uint64_t segment_count) {
  proto::CheckpointJournal journal;
  // The slots of the checkpoints from `journal`'s to the last, whose rows have its changes.
  Slots current_slots = Slots().set();
  for (uint32_t distance = 1; distance <= kJournalSlotCount; ++distance) {
    const uint32_t slot = (checkpoint_number + distance) % kJournalSlotCount;
    const RowKey key{Table::kJournal, slot};
    REMORA_RETURN_IF_ERROR(read_row(reader, key, journal));
    REMORA_RETURN_IF_ERROR(replay_journal(key, journal, current_slots, segment_count));
    written_slots_[slot] = journal.checkpoint_number() != 0;
    current_slots.reset(slot);
    changed_chunks_.clear();
    changed_segments_.clear();
  }
  return absl::OkStatus();
}

// Marks the rows that lack these changes as changed again.
absl::Status ResidentRows::replay_journal(const RowKey& key,
                                          const proto::CheckpointJournal& journal,
                                          Slots current_slots, uint64_t segment_count) {
  if (journal.segment_differences_size() != journal.live_blocks_size())
    return make_malformed_row_error(key);
  uint64_t segment = 0;
  for (int index = 0; index < journal.live_blocks_size(); ++index) {
    segment += journal.segment_differences(index);
    if (segment >= segment_count) return make_malformed_row_error(key);
    if (current_slots[get_slot(segment / kSegmentsPerGroup, 0)]) continue;
    set_segment_blocks(segment, journal.live_blocks(index));
  }
  for (const proto::CheckpointJournal::Replica& replica : journal.replicas()) {
    const proto::ChunkGroup& summaries = replica.summaries();
    if (!has_summary_count(summaries, replica.chunk_differences_size()))
      return make_malformed_row_error(key);
    ChunkIndex chunk;
    for (int index = 0; index < replica.chunk_differences_size(); ++index) {
      chunk = chunk + replica.chunk_differences(index);
      if (current_slots[get_slot(replica.key(), get_group(chunk))]) continue;
      set_summary(replica.key(), chunk, decode_summary(summaries, index));
    }
  }
  return absl::OkStatus();
}

absl::Status ResidentRows::load_replicas(MapReader& reader) {
  if (!version_one_segments_.empty()) return count_replica_blocks(reader);
  const RowKey key{Table::kReplicaUsage};
  proto::ReplicaUsage usage;
  REMORA_RETURN_IF_ERROR(read_row(reader, key, usage));
  if (usage.replica_keys_size() != usage.live_blocks_size()) return make_malformed_row_error(key);
  for (int index = 0; index < usage.replica_keys_size(); ++index) {
    replica_blocks_[usage.replica_keys(index)] = usage.live_blocks(index);
  }
  return absl::OkStatus();
}

// Format version 1 has no such counts. A corrupt page only leaves them too low: failing here would
// format a store whose other pages are readable.
absl::Status ResidentRows::count_replica_blocks(MapReader& reader) {
  proto::MapPage page;
  const absl::Status status =
      scan_table(reader, Table::kPage, std::nullopt, page, [&](const RowKey& key) {
        add_replica_blocks(key.owner, page.checksums_size());
        return absl::OkStatus();
      });
  return absl::IsDataLoss(status) ? absl::OkStatus() : status;
}

ChunkSummary ResidentRows::get_summary(ReplicaKey replica_key, ChunkIndex chunk) const {
  const auto group = groups_.find({replica_key, get_group(chunk)});
  return group == groups_.end() ? ChunkSummary()
                                : group->second.get_summary(get_group_offset(chunk));
}

ChunkIndex ResidentRows::find_history_chunk(ReplicaKey replica_key, ChunkIndex from) const {
  for (auto group = groups_.lower_bound({replica_key, get_group(from)});
       group != groups_.end() && group->first.first == replica_key; ++group) {
    for (uint64_t mask = group->second.get_mask(); mask != 0; mask &= mask - 1) {
      const int offset = std::countr_zero(mask);
      const ChunkIndex chunk = get_first_chunk(group->first.second) + offset;
      if (chunk >= from && group->second.get_summary(offset).history_mask != 0) return chunk;
    }
  }
  return kNoChunk;
}

void ResidentRows::set_summary(ReplicaKey replica_key, ChunkIndex chunk,
                               const ChunkSummary& summary) {
  ChunkGroup& group = groups_[{replica_key, get_group(chunk)}];
  if (summary == kEmptySummary) {
    group.erase_summary(get_group_offset(chunk));
  } else {
    group.find_or_add_summary(get_group_offset(chunk)) = summary;
  }
  mark_dirty(Table::kChunkGroup, replica_key, get_group(chunk));
  changed_chunks_.emplace_back(replica_key, chunk);
}

void ResidentRows::set_segment_blocks(SegmentIndex segment, uint32_t live_blocks) {
  if (segment >= segment_blocks_.size()) segment_blocks_.resize(segment + 1);
  segment_blocks_[segment] = live_blocks;
  mark_dirty(Table::kSegmentGroup, segment / kSegmentsPerGroup, 0);
  changed_segments_.push_back(segment);
}

uint64_t ResidentRows::get_replica_blocks(ReplicaKey replica_key) const {
  const auto entry = replica_blocks_.find(replica_key);
  return entry == replica_blocks_.end() ? 0 : entry->second;
}

void ResidentRows::add_replica_blocks(ReplicaKey replica_key, int64_t difference) {
  if (difference == 0) return;
  has_replica_change_ = true;
  uint64_t& live_blocks = replica_blocks_[replica_key];
  live_blocks = std::max<int64_t>(static_cast<int64_t>(live_blocks) + difference, 0);
  if (live_blocks == 0) replica_blocks_.erase(replica_key);
}

void ResidentRows::mark_dirty(Table table, uint32_t owner, uint32_t index) {
  dirty_rows_.at(get_slot(owner, index)).emplace(table, owner, index);
}

void ResidentRows::write_rows(MapBatch& batch, uint64_t checkpoint_number) {
  size_t dirty_count = 0;
  for (const auto& rows : dirty_rows_) dirty_count += rows.size();
  const size_t change_count = changed_chunks_.size() + changed_segments_.size();
  const bool writes_all_rows =
      !version_one_segments_.empty() ||
      dirty_count <= std::max(kAlwaysWrittenRowCount, change_count / kChangesPerRow);
  const uint32_t current_slot = checkpoint_number % kJournalSlotCount;
  const bool writes_journal = !writes_all_rows && change_count > 0;
  if (writes_journal)
    put_row(batch, {Table::kJournal, current_slot}, make_journal(checkpoint_number));
  for (uint32_t slot = 0; slot < kJournalSlotCount; ++slot) {
    if (!writes_all_rows && slot != current_slot) continue;
    write_dirty_rows(batch, slot);
    if (written_slots_[slot] && !writes_journal) delete_row(batch, {Table::kJournal, slot});
    written_slots_[slot] = writes_journal;
  }
  changed_chunks_.clear();
  changed_segments_.clear();
  for (const SegmentIndex segment : std::exchange(version_one_segments_, {})) {
    delete_row(batch, {Table::kSegmentUsage, segment});
  }
  if (std::exchange(has_replica_change_, false)) write_replica_row(batch);
}

proto::CheckpointJournal ResidentRows::make_journal(uint64_t checkpoint_number) const {
  proto::CheckpointJournal journal;
  journal.set_checkpoint_number(checkpoint_number);
  SegmentIndex previous_segment = 0;
  for (const SegmentIndex segment : changed_segments_) {
    journal.add_segment_differences(segment - std::exchange(previous_segment, segment));
    journal.add_live_blocks(segment_blocks_[segment]);
  }
  proto::CheckpointJournal::Replica* replica = nullptr;
  ChunkIndex previous_chunk;
  for (const auto& [replica_key, chunk] : changed_chunks_) {
    if (replica == nullptr || replica->key() != replica_key) {
      replica = journal.add_replicas();
      replica->set_key(replica_key);
      previous_chunk = ChunkIndex();
    }
    replica->add_chunk_differences(chunk - std::exchange(previous_chunk, chunk));
    add_summary(*replica->mutable_summaries(), get_summary(replica_key, chunk));
  }
  return journal;
}

void ResidentRows::write_dirty_rows(MapBatch& batch, uint32_t slot) {
  for (const auto& [table, owner, index] : std::exchange(dirty_rows_.at(slot), {})) {
    if (table == Table::kSegmentGroup) {
      write_segment_group(batch, {table, owner});
    } else if (!write_group(batch, {table, owner, index}, groups_.at({owner, index}))) {
      groups_.erase({owner, index});
    }
  }
}

void ResidentRows::write_segment_group(MapBatch& batch, const RowKey& key) const {
  auto counts = std::span(segment_blocks_).subspan(size_t{key.owner} * kSegmentsPerGroup);
  counts = counts.first(std::min<size_t>(counts.size(), kSegmentsPerGroup));
  if (std::ranges::max(counts) == 0) return delete_row(batch, key);
  proto::SegmentGroup group;
  group.mutable_live_blocks()->Add(counts.begin(), counts.end());
  put_row(batch, key, group);
}

void ResidentRows::write_replica_row(MapBatch& batch) const {
  if (replica_blocks_.empty()) return delete_row(batch, {Table::kReplicaUsage});
  proto::ReplicaUsage usage;
  for (const auto& [replica_key, live_blocks] : replica_blocks_) {
    usage.add_replica_keys(replica_key);
    usage.add_live_blocks(live_blocks);
  }
  put_row(batch, {Table::kReplicaUsage}, usage);
}

}  // namespace remora::store
