#include "store/replica/mutation_log.h"

#include "base/check.h"

namespace remora::store {
namespace {

// Per replica, and several times what an owner keeps in flight.
constexpr size_t kMaxThrottledCount = 8192;

struct Fill {
  std::vector<BlockRun> runs;
  std::vector<uint32_t> checksums;
  bool is_verified = false;
};

}  // namespace

void MutationLog::record(ReplicaState& state, const LogEntry& entry,
                         std::span<const uint32_t> checksums, Bytes data) {
  LogRecord record{.replica_key = state.get_key(), .entry = entry, .checksums = checksums};
  REMORA_CHECK(state.is_valid(record));
  log_pending_commit(state);
  record.address = log_.add_record(record, data);
  state.get_log_progress().end_position = log_.get_end_position();
  // The log refuses data only when the device has failed.
  if (data.empty() || record.address != Address()) apply_record(state, record);
}

// Consecutive commits become one record, which is logged before the replica's next one.
void MutationLog::commit(ReplicaState& state, const CommitEntry& entry) {
  if (!state.is_changed_by(entry)) return;
  std::optional<CommitEntry>& unlogged = state.get_log_progress().unlogged_commit;
  if (unlogged && unlogged->epoch != entry.epoch) log_pending_commit(state);
  unlogged = {entry.epoch, std::max(entry.through, unlogged.value_or(entry).through)};
  apply_record(state, {.entry = entry});
}

void MutationLog::set_label(ReplicaState& state, std::string_view label) {
  REMORA_CHECK(!label.empty());
  const auto label_bytes = static_cast<uint32_t>(label.size());
  for (uint32_t offset = 0; offset < label_bytes; offset += sizeof(LabelEntry::part)) {
    LabelEntry entry{label_bytes, offset};
    label.copy(entry.part.data(), entry.part.size(), offset);
    record(state, entry);
  }
}

void MutationLog::merge_snapshots(ReplicaState& state, const SnapshotSet& snapshots) {
  SnapshotSet merged = state.get_snapshots();
  merged.merge_set(snapshots);
  if (merged == state.get_snapshots()) return;
  for (const SnapshotSetEntry& entry : SnapshotState::split_set(merged)) record(state, entry);
}

IoError MutationLog::append(ReplicaState& state, const RecordView& view, Replica::Completion done) {
  if (device_.is_failed()) return IoError::kDeviceFailed;
  device_.get_background_queue().record_guest_request();
  Completions* const throttled = find_throttled_completions(state);
  if (throttled != nullptr && throttled->size() >= kMaxThrottledCount) return IoError::kQueueFull;
  if (state.find_tail_record(view.header.epoch, view.header.sequence) == nullptr) {
    const IoError error = write_tail_record(state, view);
    if (error != IoError::kNone) return error;
  }
  if (throttled != nullptr) {
    throttled->push_back(std::move(done));
  } else {
    wait_until_durable(state, std::move(done), view.checksums.size());
  }
  return IoError::kNone;
}

void MutationLog::complete_append(ReplicaState& state, Replica::Completion done) {
  Completions* const throttled = find_throttled_completions(state);
  throttled != nullptr ? throttled->push_back(std::move(done))
                       : wait_until_durable(state, std::move(done));
}

IoError MutationLog::rewrite_tail_record(ReplicaState& state, const RecordHeader& header,
                                         Bytes data) {
  const TailRecord* stored = state.find_tail_record(header.epoch, header.sequence);
  if (stored == nullptr) return IoError::kNone;
  const TailRecord original = *stored;
  const auto checksums =
      std::span(original.checksums).first(original.header.get_data_block_count());
  if (data.size() != checksums.size() * kBlockBytes) return IoError::kDamaged;
  return write_tail_record(state, {original.header, checksums, data});
}

IoError MutationLog::write_tail_record(ReplicaState& state, const RecordView& view) {
  const IoError error = admit_record(view.checksums, view.data);
  if (error != IoError::kNone) return error;
  uint64_t& margin_block_count = state.get_log_progress().margin_block_count;
  if (!is_file_system_full()) {
    margin_block_count = 0;
  } else if (!view.data.empty()) {
    if (margin_block_count >= segments_.get_append_window_blocks() &&
        !has_space_for_data(kMinReservedSegments + segments_.count_window_segments())) {
      return IoError::kNoSpace;
    }
    margin_block_count += view.checksums.size();
  }
  record(state, AppendEntry{view.header}, view.checksums, view.data);
  state.set_verified_epoch(view.header, state.get_promised_epoch());
  return IoError::kNone;
}

void MutationLog::flush(ReplicaState& state, Replica::Completion done) {
  const ReplicaState::LogProgress& progress = state.get_log_progress();
  if (progress.synced_fill_number == progress.fill_number) {
    wait_until_durable(state, std::move(done));
    return;
  }
  device_.sync([this, key = state.get_key(), fill_number = progress.fill_number,
                done = std::move(done)](IoError) mutable {
    if (const IoError error = replicas_.check_replica(key); error != IoError::kNone) {
      done(error);
      return;
    }
    ReplicaState& state = *replicas_.find_replica(key);
    if (uint64_t& synced = state.get_log_progress().synced_fill_number; synced < fill_number) {
      synced = fill_number;
      record(state, FillSyncedEntry{fill_number});
    }
    wait_until_durable(state, std::move(done));
  });
}

void MutationLog::write_blocks(ReplicaState& state, std::span<const BlockRun> runs,
                               std::span<const uint32_t> checksums, const Buffer& data,
                               Replica::Completion done) {
  const ReplicaKey key = state.get_key();
  const bool can_catch_up = state.get_coverage().get_complete_through() != Sequence() &&
                            segments_.has_space_for_catch_up();
  const bool is_space_low = (segments_.is_nearly_full() && !can_catch_up) ||
                            segments_.is_free_space_below(SpaceLevel::kNoFills) ||
                            is_file_system_full();
  const IoError error = !checksums.empty() && is_space_low
                            ? IoError::kNoSpace
                            : admit_blocks(checksums.size(), data.bytes());
  if (error != IoError::kNone || checksums.empty()) {
    if (error == IoError::kNone) record_runs(state, runs, {}, {});
    device_.defer([this, key, error, done = std::move(done)]() mutable {
      error == IoError::kNone ? finish_fill(key, std::move(done))
                              : done(replicas_.check_replica(key, error));
    });
    return;
  }
  device_.get_activity().filled_bytes += data.size();
  trigger_.add_work(checksums.size());
  const auto fill = std::make_shared<Fill>(
      Fill{{runs.begin(), runs.end()}, {checksums.begin(), checksums.end()}});
  // Nothing refers to the written blocks before record_runs(), so damaged ones are only garbage.
  extent_writer_.write_blocks(
      key, data,
      [this, key, fill, done = std::move(done)](const ExtentWriter::Addresses& addresses) mutable {
        auto merge = [this, key, fill, addresses, done = std::move(done)](IoError error) mutable {
          if (error == IoError::kNone && !fill->is_verified) error = IoError::kDamaged;
          if (error == IoError::kNone)
            record_runs(*replicas_.find_replica(key), fill->runs, fill->checksums, addresses);
          extent_writer_.release_blocks(addresses);
          done(replicas_.check_replica(key, error));
        };
        fill_throttle_.complete_request(key, addresses.size(), IoError::kNone,
                                        [this, key, merge = std::move(merge)](IoError) mutable {
                                          finish_fill(key, std::move(merge));
                                        });
      },
      [fill, data] { fill->is_verified = verify_blocks(fill->checksums, data.bytes()); });
}

// The block is stored as zeros with a checksum that does not match them.
void MutationLog::write_damaged_block(ReplicaState& state, BlockIndex block, Sequence version,
                                      Replica::Completion done) {
  const ReplicaKey key = state.get_key();
  const Buffer zeros(kBlockBytes);
  std::ranges::fill(zeros.bytes(), std::byte{});
  const uint32_t checksum = compute_checksum(zeros.bytes());
  if (const IoError error = is_file_system_full()
                                ? IoError::kNoSpace
                                : admit_record(std::span(&checksum, 1), zeros.bytes());
      error != IoError::kNone) {
    return device_.defer([error, done = std::move(done)]() mutable { done(error); });
  }
  extent_writer_.write_blocks(
      key, zeros,
      [=, this, done = std::move(done)](const ExtentWriter::Addresses& addresses) mutable {
        versions_.load_versions(
            key, {.blocks = {block, block + 1}},
            [=, this, done = std::move(done)](IoError error, ReplicaState* loaded,
                                              const FoundVersions& found) mutable {
              if (loaded != nullptr &&
                  find_entry(found.runs, block, loaded->get_snapshots().get_interval_end(version))
                          .version < version) {
                record_runs(*loaded, std::array{BlockRun{block, 1, version}}, std::array{~checksum},
                            addresses);
                VersionRuns runs = found.runs;
                runs.push_back({block, block + 1, {version, addresses.front()}});
                loaded->mark_damaged(resolve_runs(runs, loaded->get_snapshots()),
                                     addresses.front());
              }
              extent_writer_.release_blocks(addresses);
              done(error);
            });
      });
}

void MutationLog::finish_fill(ReplicaKey key, Replica::Completion done) {
  const IoError error = replicas_.check_replica(key);
  Completions* const throttled =
      error == IoError::kNone ? find_throttled_completions(*replicas_.find_replica(key)) : nullptr;
  throttled != nullptr ? throttled->push_back(std::move(done)) : done(error);
}

MutationLog::Completions* MutationLog::find_throttled_completions(const ReplicaState& state) {
  if (!state.is_over_budget()) return nullptr;
  trigger_.request_checkpoint();
  return &throttled_completions_[state.get_key()];
}

void MutationLog::resume_throttled_replicas() {
  for (auto& [key, completions] : std::exchange(throttled_completions_, {})) {
    ReplicaState& state = *replicas_.find_replica(key);
    for (Replica::Completion& done : completions) wait_until_durable(state, std::move(done));
    if (state.is_deleted()) log_.mark_deleted(key);
  }
}

void MutationLog::add_coverage(ReplicaState& state, ChunkIndex begin_chunk, ChunkIndex end_chunk,
                               const SequenceSet& sequences) {
  if (sequences.empty()) return;
  const uint64_t fill_number = ++state.get_log_progress().fill_number;
  for (const auto& [begin, end] : sequences.intervals()) {
    record(state, FillCoverageEntry{fill_number, begin_chunk, end_chunk, begin, end});
  }
}

bool MutationLog::has_space_for_data(uint64_t min_reserved_count) const {
  return segments_.has_space_for_data() &&
         (!is_file_system_full() || segments_.get_reserved_count() >= min_reserved_count);
}

uint64_t MutationLog::get_append_window_bytes() const {
  // One segment before the first refusal.
  const bool is_margin_used =
      (segments_.is_nearly_full() || is_file_system_full()) &&
      !has_space_for_data(kMinReservedSegments + segments_.count_window_segments() + 1);
  return is_margin_used ? 0 : segments_.get_append_window_blocks() * kBlockBytes;
}

IoError MutationLog::admit_blocks(size_t block_count, Bytes data) const {
  REMORA_CHECK_LE(block_count, kMaxSliceBlocks);
  REMORA_CHECK_EQ(data.size(), block_count * kBlockBytes);
  if (!data.empty() && !has_space_for_data(kMinReservedSegments)) return IoError::kNoSpace;
  return log_.can_accept_records() ? IoError::kNone : IoError::kQueueFull;
}

IoError MutationLog::admit_record(std::span<const uint32_t> checksums, Bytes data) const {
  REMORA_CHECK_LE(checksums.size(), kMaxTransferBlocks);
  if (const IoError error = admit_blocks(checksums.size(), data); error != IoError::kNone)
    return error;
  // Recovery would take a wrong checksum for a torn write, and drop acknowledged records.
  return verify_blocks(checksums, data) ? IoError::kNone : IoError::kDamaged;
}

void MutationLog::log_pending_commit(ReplicaState& state) {
  ReplicaState::LogProgress& progress = state.get_log_progress();
  if (!progress.unlogged_commit) return;
  log_.add_record({.replica_key = state.get_key(), .entry = *progress.unlogged_commit}, {});
  progress.unlogged_commit.reset();
  progress.end_position = log_.get_end_position();
}

void MutationLog::apply_record(ReplicaState& state, const LogRecord& record) {
  state.apply(record);
  replicas_.schedule_sweep();
  // Only a checkpoint finds out what was overwritten, and frees it.
  if (segments_.is_nearly_full() || segments_.get_free_count() <= kDataReserveSegments) {
    trigger_.request_checkpoint();
  }
}

void MutationLog::wait_until_durable(ReplicaState& state, Replica::Completion done,
                                     uint64_t block_count) {
  log_pending_commit(state);
  log_.wait_until_durable(state.get_log_progress().end_position, state.get_key(), std::move(done),
                          block_count);
}

void MutationLog::record_runs(ReplicaState& state, std::span<const BlockRun> runs,
                              std::span<const uint32_t> checksums,
                              std::span<const Address> addresses) {
  const uint64_t fill_number = ++state.get_log_progress().fill_number;
  for (const BlockRun& run : runs) {
    REMORA_CHECK(run.is_zero || run.block_count <= addresses.size());
    for (uint64_t offset = 0; offset < run.block_count;) {
      FillRunEntry entry{fill_number, run.first_block + offset,
                         std::min(run.block_count - offset, kMaxZeroBlocks), run.version,
                         Address()};
      if (!run.is_zero) {
        entry.address = addresses.front();
        entry.block_count = extent_writer_.count_contiguous_blocks(
            addresses.first(std::min(entry.block_count, kMaxTransferBlocks)));
      }
      const uint64_t data_block_count = run.is_zero ? 0 : entry.block_count;
      record(state, entry, checksums.first(data_block_count));
      checksums = checksums.subspan(data_block_count);
      addresses = addresses.subspan(data_block_count);
      offset += entry.block_count;
    }
  }
}

}  // namespace remora::store
