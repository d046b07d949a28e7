#include "store/replica/replica_state.h"

#include <algorithm>
#include <limits>

namespace remora::store {
namespace {

constexpr Sequence kMaxSequence(std::numeric_limits<uint64_t>::max());

template <class... Functions>
struct Overloaded : Functions... {
  using Functions::operator()...;
};

// Until its first checkpoint has measured the map's headroom, a store may only seem to have space.
bool is_space_measured(const ReplicaState::Context& context) {
  return context.checkpoint_count > 1;
}

}  // namespace

ReplicaState::ReplicaState(Context& context, ReplicaKey key, const ReplicaInfo& info)
    : context_(context),
      key_(key),
      info_(info),
      coverage_(info.chunk_count),
      checkpoint_count_(context.checkpoint_count),
      tail_(&context.memory),
      map_(key, snapshots_.get_set(), context.cache, context.memory) {}

bool ReplicaState::is_valid(const ReplicaInfo& info) {
  return info.chunk_count > 0 && info.chunk_count <= get_chunk_count(kMaxVolumeBytes);
}

bool ReplicaState::is_valid(const LogRecord& record) const {
  const size_t checksum_count = record.checksums.size();
  return !is_deleted_ &&
         std::visit(
             Overloaded{[&](const AppendEntry& entry) {
                          return is_valid_append(entry.header, checksum_count);
                        },
                        [&](const FillRunEntry& entry) {
                          return is_valid_fill_run(entry, checksum_count);
                        },
                        [&](const FillCoverageEntry& entry) {
                          return entry.end_chunk.value() <= info_.chunk_count;
                        },
                        [&](const GrowEntry& entry) {
                          return entry.chunk_count > info_.chunk_count &&
                                 is_valid(ReplicaInfo{.chunk_count = entry.chunk_count});
                        },
                        [&](const LabelEntry& entry) {
                          return entry.offset_bytes == 0 ||
                                 entry.offset_bytes == label_parts_.size();
                        },
                        [&](const SnapshotSetEntry& entry) { return snapshots_.is_valid(entry); },
                        [](const auto&) { return true; }},
             record.entry);
}

bool ReplicaState::is_valid_range(BlockIndex first_block, uint64_t block_count,
                                  uint64_t max_count) const {
  const BlockIndex end_block = get_first_block(ChunkIndex(info_.chunk_count));
  return first_block < end_block && block_count > 0 &&
         block_count <= std::min(max_count, end_block - first_block);
}

bool ReplicaState::is_valid_append(const RecordHeader& header, size_t checksum_count) const {
  if (checksum_count != header.get_data_block_count() ||
      header.sequence <= header.get_snapshot_stamp())
    return false;
  switch (header.kind) {
    case RecordKind::kData:
      return is_valid_range(header.first_block, header.block_count, kMaxTransferBlocks);
    case RecordKind::kZero:
      return is_valid_range(header.first_block, header.block_count, kMaxZeroBlocks);
    case RecordKind::kRelease:
      return true;
  }
  return false;
}

bool ReplicaState::is_valid_fill_run(const FillRunEntry& run, size_t checksum_count) const {
  if (run.version == Sequence()) return false;
  if (run.address == Address()) {
    return is_valid_range(run.first_block, run.block_count, kMaxZeroBlocks);
  }
  return is_valid_range(run.first_block, run.block_count, kMaxTransferBlocks) &&
         checksum_count == run.block_count &&
         context_.geometry.is_data_extent(run.address, run.block_count);
}

void ReplicaState::apply(const LogRecord& record) {
  prepare_mutation();
  context_.trigger.note_mutation();
  std::visit(
      Overloaded{
          [&](const CreateEntry& entry) { promised_epoch_ = entry.promised_epoch; },
          [&](const DeleteEntry& entry) { mark_deleted(entry.revision); },
          [&](const PromiseEntry& entry) { promised_epoch_ = entry.epoch; },
          [&](const Release& release) { merge_release(release); },
          [&](const PromoteEntry&) {
            is_promoted_ = true;
            sweep_.keep_version(Sequence(1));
          },
          [&](const CommitEntry& entry) { commit(entry.epoch, entry.through); },
          [&](const EndEpochEntry& entry) {
            commit(entry.epoch, entry.end);
            erase_tail_records(
                [&](const RecordHeader& header) { return header.epoch == entry.epoch; });
          },
          [&](const TrimEntry& entry) { trim(entry.through); },
          [&](const AppendEntry& entry) { append(entry.header, record.checksums, record.address); },
          [&](const FillRunEntry& run) {
            write_run(run.first_block, run.block_count, run.version, run.address, record.checksums);
          },
          [&](const FillCoverageEntry& entry) {
            sweep_.keep_version(std::max(entry.begin_sequence, Sequence(1)));
            coverage_.add(entry.begin_chunk, entry.end_chunk,
                          {entry.begin_sequence, entry.end_sequence});
          },
          [](const FillSyncedEntry&) {}, [&](const GrowEntry& entry) { grow(entry.chunk_count); },
          [&](const LabelEntry& entry) { add_label_part(entry); },
          [&](const SnapshotSetEntry& entry) { add_snapshot_set_part(entry); },
          [&](const RenameEntry& entry) { rename_replica(entry); }},
      record.entry);
}

bool ReplicaState::is_changed_by(const CommitEntry& entry) const {
  return entry.through > commit_point_ || has_tail_record(entry.epoch, entry.through);
}

bool ReplicaState::is_changed_by(const EndEpochEntry& entry) const {
  return entry.end > commit_point_ || has_tail_record(entry.epoch, kMaxSequence);
}

bool ReplicaState::has_tail_record(Epoch epoch, Sequence through) const {
  const auto record = tail_.lower_bound({epoch, Sequence()});
  return record != tail_.end() && record->first <= std::pair(epoch, through);
}

void ReplicaState::merge_release(const Release& release) {
  if (release.epoch > release_.epoch) release_ = release;
}

void ReplicaState::append(const RecordHeader& header, std::span<const uint32_t> checksums,
                          Address address) {
  const auto [position, is_new] = tail_.try_emplace({header.epoch, header.sequence});
  if (!is_new) {  // A rewrite of corrupt data.
    erase_tail_record(position);
    return append(header, checksums, address);
  }
  TailRecord& record = position->second;
  record.header = header;
  record.address = address;
  std::ranges::copy(checksums, record.checksums.begin());
  if (header.kind == RecordKind::kData) {
    context_.segments.hold(context_.geometry.get_segment(address));
    context_.segments.add_tail_blocks(header.block_count);
  } else if (header.kind == RecordKind::kRelease) {
    merge_release({header.epoch, header.sequence, header.successor_id});
  }
}

void ReplicaState::commit(Epoch epoch, Sequence through) {
  commit_point_ = std::max(commit_point_, through);
  auto position = tail_.lower_bound({epoch, Sequence()});
  while (position != tail_.end() && position->first <= std::pair(epoch, through)) {
    const auto& [header, address, checksums, verified_epoch] = position->second;
    snapshots_.apply_committed_record(header);
    if (header.is_write()) {
      write_run(header.first_block, header.block_count, header.sequence, address, checksums);
    }
    coverage_.add_to_all_chunks(header.sequence);
    position = erase_tail_record(position);
  }
}

void ReplicaState::write_run(BlockIndex first_block, uint64_t block_count, Sequence version,
                             Address address, std::span<const uint32_t> checksums) {
  damage_.apply_write(first_block, first_block + block_count, version, get_snapshots());
  sweep_.keep_version(version);
  if (address == Address()) {
    const uint64_t work = map_.zero_blocks(first_block, first_block + block_count, version);
    context_.budget.add_work(account_, work);
    context_.trigger.add_work(work);
    context_.trigger.note_reclaimable_space();
    return;
  }
  for (uint64_t offset = 0; offset < block_count; ++offset) {
    map_.put_block(first_block + offset, {version, address + offset, checksums[offset]});
  }
  context_.budget.add_work(account_, block_count);
  context_.segments.add_unmerged_blocks(block_count);
}

void ReplicaState::trim(Sequence through) {
  coverage_.remove_through(through);
  erase_tail_records([&](const RecordHeader& header) { return header.sequence <= through; });
  sweep_.raise_limit(through);
  sweep_chunks();
}

uint64_t ReplicaState::sweep_chunks() {
  prepare_mutation();
  uint64_t work = 0;
  if (sweep_.is_pending()) {
    work = sweep_.drop_chunks(map_, [this](ChunkIndex chunk) {
      damage_.remove_chunk(chunk);
      context_.trigger.note_reclaimable_space();
    });
    work *= estimate_versions_per_block();
    context_.trigger.add_work(work);
  }
  update_unswept_keys();
  return work;
}

uint64_t ReplicaState::estimate_versions_per_block() const {
  const uint64_t retained_count = get_retained_block_count();
  const uint64_t current_count =
      std::max(map_.estimate_live_blocks(), retained_count + 1) - retained_count;
  return 1 +
         std::min<uint64_t>(retained_count / current_count, get_snapshots().get_sequences().size());
}

// A deleted replica first loses its history, whose sweep knows its work exactly.
void ReplicaState::update_unswept_keys() {
  if (sweep_.is_pending() && !(is_deleted_ && snapshots_.is_sweep_pending())) {
    context_.unswept_keys.insert(key_);
  } else {
    context_.unswept_keys.erase(key_);
  }
}

void ReplicaState::grow(uint64_t chunk_count) {
  info_.chunk_count = chunk_count;
  coverage_.grow(chunk_count);
}

void ReplicaState::add_label_part(const LabelEntry& entry) {
  label_parts_.resize(entry.offset_bytes);  // A crash may have left parts of an earlier label.
  label_parts_.append(entry.part.data(), entry.part.size());
  if (label_parts_.size() >= entry.label_bytes) {
    label_ = std::exchange(label_parts_, {}).substr(0, entry.label_bytes);
  }
}

void ReplicaState::add_snapshot_set_part(const SnapshotSetEntry& entry) {
  if (!snapshots_.apply_entry(entry)) return;
  damage_.apply_deletions(get_snapshots());
  context_.trigger.note_reclaimable_space();
}

void ReplicaState::rename_replica(const RenameEntry& entry) {
  context_.deletions.add_marker({info_.id, info_.volume_id, entry.revision});
  info_.id = entry.new_id;
  is_promoted_ = false;
}

void ReplicaState::mark_deleted(int64_t revision) {
  context_.deletions.add_marker({info_.id, info_.volume_id, revision});
  is_deleted_ = true;
  coverage_ = Coverage(info_.chunk_count);
  erase_tail_records([](const RecordHeader&) { return true; });
  sweep_.raise_limit(kMaxSequence);
  snapshots_.delete_all_snapshots();
  update_unswept_keys();
  context_.trigger.note_reclaimable_space();
}

void ReplicaState::mark_damaged(BlockIndex block, const BlockEntry& entry) {
  if (map_.get_entry(block) == entry) add_damage({block, entry.version}, kEndOfStream);
}

void ReplicaState::mark_damaged(std::span<const VersionRun> versions, Address address) {
  Sequence next_version = kEndOfStream;
  for (const VersionRun& run : std::views::reverse(versions)) {
    if (run.entry.address == address) add_damage({run.begin, run.entry.version}, next_version);
    next_version = run.entry.version;
  }
}

void ReplicaState::add_damage(const BlockVersion& version, Sequence next_version) {
  if (damage_.contains(version)) return;
  prepare_mutation();
  damage_.add_mark(version, next_version);
  context_.trigger.request_checkpoint();  // The log does not record the mark.
}

void ReplicaState::move_block(BlockIndex block, Address from, Address to) {
  prepare_mutation();
  map_.move_block(block, from, to);
}

void ReplicaState::prepare_mutation() {
  freeze_if_due();
  is_modified_ = true;
}

bool ReplicaState::exceeds_allowance(const StoreUsage& usage) {
  if (!usage.is_nearly_full()) {
    if (is_space_measured(context_)) set_allowance(0);
    return false;
  }
  // An overwrite needs a new segment too.
  if (usage.is_file_system_full || usage.append_window_bytes == 0) return true;
  const uint64_t live_bytes = map_.estimate_live_blocks() * kBlockBytes;
  if (allowance_bytes_ == 0) set_allowance(live_bytes + (usage.append_window_bytes / 2));
  return live_bytes >= allowance_bytes_;
}

void ReplicaState::set_allowance(uint64_t allowance_bytes) {
  if (allowance_bytes == allowance_bytes_) return;
  prepare_mutation();
  allowance_bytes_ = allowance_bytes;
}

size_t ReplicaState::freeze_if_due() {
  if (checkpoint_count_ == context_.checkpoint_count) return 0;
  checkpoint_count_ = context_.checkpoint_count;
  // Nothing else ends the allowance of a replica without an owner.
  if (is_space_measured(context_) && !context_.segments.is_nearly_full())
    is_modified_ |= std::exchange(allowance_bytes_, 0) != 0;
  if (!std::exchange(is_modified_, false)) return 0;
  context_.frozen_replicas.push_back(
      {.key = key_,
       .delta = &map_.freeze_delta(),
       .is_purged = is_deleted_ && map_.find_written_chunk(ChunkIndex()) == kNoChunk,
       .history = snapshots_.freeze_history(),
       .state = std::make_unique<proto::ReplicaCheckpoint>(encode())});
  return context_.frozen_replicas.back().state->ByteSizeLong();
}

void ReplicaState::confirm_checkpoint(const FrozenReplica& frozen) {
  map_.mark_frozen_delta_merged();
  context_.retained_block_count += frozen.history.retained_block_count - get_retained_block_count();
  snapshots_.apply_merged_history(frozen.history);
  update_unswept_keys();
  if (!snapshots_.is_sweep_pending()) return;
  prepare_mutation();
  context_.trigger.request_checkpoint();
}

const TailRecord* ReplicaState::find_tail_record(Epoch epoch, Sequence sequence) const {
  const auto position = tail_.find({epoch, sequence});
  return position == tail_.end() ? nullptr : &position->second;
}

void ReplicaState::set_verified_epoch(const RecordHeader& header, std::optional<Epoch> epoch) {
  const auto position = tail_.find({header.epoch, header.sequence});
  if (position != tail_.end()) position->second.verified_epoch = epoch;
}

std::vector<EpochTail> ReplicaState::get_tails() const {
  std::vector<EpochTail> tails;
  for (const auto& [key, record] : tail_) {
    const auto [epoch, sequence] = key;
    if (tails.empty() || tails.back().epoch != epoch) tails.push_back({.epoch = epoch});
    tails.back().sequences.add(sequence, sequence + 1);
  }
  return tails;
}

ReplicaState::Tail::iterator ReplicaState::erase_tail_record(Tail::iterator record) {
  if (record->second.header.kind == RecordKind::kData) {
    context_.segments.release(context_.geometry.get_segment(record->second.address));
    context_.segments.remove_tail_blocks(record->second.header.block_count);
  }
  return tail_.erase(record);
}

template <class Predicate>
void ReplicaState::erase_tail_records(Predicate predicate) {
  for (auto record = tail_.begin(); record != tail_.end();) {
    record = predicate(record->second.header) ? erase_tail_record(record) : std::next(record);
  }
}

proto::ReplicaCheckpoint ReplicaState::encode() const {
  proto::ReplicaCheckpoint message;
  message.set_id(info_.id.value());
  message.set_volume_id(info_.volume_id.value());
  message.set_chunk_count(info_.chunk_count);
  message.set_promised_epoch(promised_epoch_.value());
  message.set_commit_point(commit_point_.value());
  *message.mutable_coverage() = coverage_.encode();
  message.mutable_release()->set_epoch(release_.epoch.value());
  message.mutable_release()->set_sequence(release_.sequence.value());
  message.mutable_release()->set_successor_id(release_.successor_id.value());
  message.set_is_promoted(is_promoted_);
  message.set_is_deleted(is_deleted_);
  if (sweep_.is_pending()) message.set_sweep_limit(sweep_.get_limit().value());
  message.set_label(label_);
  message.set_allowance_bytes(allowance_bytes_);
  for (const auto& [key, record] : tail_) {
    proto::ReplicaCheckpoint::TailRecord& encoded = *message.add_tail();
    encoded.set_header(&record.header, sizeof(record.header));
    encoded.set_address(record.address.value());
    const auto checksums = std::span(record.checksums).first(record.header.get_data_block_count());
    encoded.mutable_checksums()->Add(checksums.begin(), checksums.end());
  }
  damage_.encode_marks(message);
  snapshots_.encode_frozen_state(message);
  return message;
}

bool ReplicaState::decode(const proto::ReplicaCheckpoint& message) {
  absl::StatusOr<Coverage> coverage = Coverage::decode(message.coverage(), info_.chunk_count);
  if (!coverage.ok() || !damage_.decode_marks(message)) return false;
  promised_epoch_ = Epoch(message.promised_epoch());
  commit_point_ = Sequence(message.commit_point());
  coverage_ = *std::move(coverage);
  release_ = {Epoch(message.release().epoch()), Sequence(message.release().sequence()),
              AttachmentId(message.release().successor_id())};
  is_promoted_ = message.is_promoted();
  is_deleted_ = message.is_deleted();
  sweep_.raise_limit(is_deleted_ ? kMaxSequence : Sequence(message.sweep_limit()));
  snapshots_.decode_state(message);
  is_modified_ = snapshots_.is_sweep_pending();
  context_.retained_block_count += get_retained_block_count();
  update_unswept_keys();
  label_ = message.label();
  allowance_bytes_ = message.allowance_bytes();
  for (const proto::ReplicaCheckpoint::TailRecord& record : message.tail()) {
    Bytes header_bytes = view_text(record.header());
    const auto header = consume_struct<RecordHeader>(header_bytes);
    const std::span<const uint32_t> checksums(record.checksums().data(), record.checksums_size());
    const Address address(checksums.empty() ? 0 : record.address());
    if (!header || !is_valid_append(*header, checksums.size()) ||
        (!checksums.empty() && !context_.geometry.is_data_extent(address, checksums.size()))) {
      return false;
    }
    append(*header, checksums, address);
  }
  return true;
}

}  // namespace remora::store
