#include "store/background/checkpointer.h"

#include "base/status_macros.h"
#include "store/format/superblock.h"

namespace remora::store {
namespace {

constexpr uint64_t kMinSliceSize = 48;
constexpr uint64_t kMaxSliceSize = 768;
constexpr Duration kSlicePause = 20us;
// About ten times the cost of retiring one entry.
constexpr Duration kPausePerEntry = 4us;

}  // namespace

Checkpointer::Checkpointer(Device& device, const Geometry& geometry, SegmentTable& segments,
                           CheckpointTrigger& trigger, PageCache& cache, MapMerger& merger,
                           LogWriter& log, ReplicaTable& replicas, Callback<void()> on_finished)
    : device_(device),
      geometry_(geometry),
      segments_(segments),
      trigger_(trigger),
      cache_(cache),
      merger_(merger),
      log_(log),
      replicas_(replicas),
      on_finished_(std::move(on_finished)),
      slice_timer_(device.get_loop()) {}

void Checkpointer::initialize(proto::Superblock superblock, proto::StoreCheckpoint checkpoint) {
  superblock_ = std::move(superblock);
  superblock_.set_segment_count(geometry_.segment_count);
  durable_ = checkpoint;
  next_ = std::move(checkpoint);
}

void Checkpointer::request_checkpoint(StatusCallback done) {
  next_waiters_.push_back(std::move(done));
  trigger_.request_checkpoint();
}

void Checkpointer::fail_waiters(const absl::Status& status) {
  std::ranges::move(next_waiters_, std::back_inserter(waiters_));
  next_waiters_.clear();
  complete_waiters(status);
}

void Checkpointer::start_checkpoint() {
  waiters_ = std::exchange(next_waiters_, {});
  const LogCursor cursor = log_.close_batch();
  if (device_.is_failed()) return sync_data();  // It fails, and so completes the waiters.
  next_.set_number(next_.number() + 1);
  next_.set_last_replica_key(replicas_.get_last_key());
  next_.set_log_nonce(cursor.nonce);
  next_.set_log_position(cursor.position);
  next_.set_log_segment(cursor.segment);
  next_.set_log_offset_blocks(cursor.offset_blocks);
  next_.set_log_next_segment(cursor.next_segment);
  job_ = {.checkpoint = next_, .deletions = replicas_.get_deletions().take_unwritten_markers()};
  replicas_.begin_checkpoint();
  segments_.begin_checkpoint();
  freeze_replicas();
}

void Checkpointer::freeze_replicas() {
  std::optional<std::vector<FrozenReplica>> replicas = replicas_.freeze_replicas();
  if (!replicas) return pause_before(&Checkpointer::freeze_replicas);
  job_.replicas = *std::move(replicas);
  log_.wait_until_durable(job_.checkpoint.log_position(), 0,
                          continue_with(&Checkpointer::sync_data));
}

Disk::Completion Checkpointer::continue_with(void (Checkpointer::*step)()) {
  return [this, step](IoError error) {
    if (error == IoError::kNone) {
      (this->*step)();
    } else {
      complete_waiters(device_.get_health());
      trigger_.resume();
    }
  };
}

void Checkpointer::write_superblock(uint64_t min_checkpoint, void (Checkpointer::*step)()) {
  superblock_.set_generation(superblock_.generation() + 1);
  superblock_.set_min_checkpoint(min_checkpoint);
  superblock_.set_max_checkpoint(next_.number());
  device_.write(get_superblock_address(superblock_), encode_superblock(superblock_),
                Disk::Durability::kSynced, continue_with(step));
}

// The frozen deltas refer to blocks that fills and cleaning wrote without a sync.
void Checkpointer::sync_data() { device_.sync(continue_with(&Checkpointer::announce_checkpoint)); }

// A data file without this superblock is too old for the new checkpoint.
void Checkpointer::announce_checkpoint() {
  write_superblock(durable_.number(), &Checkpointer::write_batch);
}

void Checkpointer::write_batch() {
  device_.update_map([this](MapReader& reader,
                            MapBatch& batch) { return job_.fill_batch(merger_, reader, batch); },
                     continue_with(&Checkpointer::confirm_checkpoint));
}

absl::Status Checkpointer::Job::fill_batch(MapMerger& merger, MapReader& reader, MapBatch& batch) {
  std::vector<MapMerger::ReplicaDelta> deltas;
  deltas.reserve(replicas.size());
  std::ranges::sort(replicas, {}, &FrozenReplica::key);
  for (FrozenReplica& replica : replicas) {
    deltas.push_back({replica.key, replica.delta, &replica.history});
  }
  REMORA_ASSIGN_OR_RETURN(result, merger.merge_deltas(deltas, checkpoint, reader, batch));
  for (FrozenReplica& replica : replicas) {
    SnapshotState::encode_merged_history(replica.history, *replica.state);
    if (replica.is_purged) {
      delete_row(batch, {Table::kReplica, replica.key});
    } else {
      put_row(batch, {Table::kReplica, replica.key}, *replica.state);
    }
    replica.state.reset();  // Spares the event loop.
  }
  DeletionMarkers::write_rows(deletions, batch);
  put_row(batch, {Table::kCheckpoint}, checkpoint);
  return absl::OkStatus();
}

// Once segments are reused, an older map database no longer describes the data file.
void Checkpointer::confirm_checkpoint() {
  durable_ = job_.checkpoint;
  cache_.invalidate_loads();
  replicas_.confirm_checkpoint(job_.replicas);
  if (!durable_.page_conversion().is_complete()) trigger_.note_reclaimable_space();
  write_superblock(durable_.number(), &Checkpointer::update_segments);
}

// An iteration of the event loop runs one slice, but any number of mutations. With slices of a
// constant size, a saturated thread would add changes faster than it retires them.
uint64_t Checkpointer::get_slice_size() const {
  const double backlog = trigger_.get_backlog() + (1.0 * segments_.get_round_segment_count() /
                                                   geometry_.get_cleaning_round_segments());
  const auto overdue_size = static_cast<uint64_t>(kMinSliceSize * 2 * backlog * backlog);
  const uint64_t paused_size = last_pause_ / kPausePerEntry;
  return std::clamp(std::max(overdue_size, paused_size), kMinSliceSize, kMaxSliceSize);
}

void Checkpointer::pause_before(void (Checkpointer::*step)()) {
  slice_timer_.start(kSlicePause, [this, step, start_time = device_.get_loop().get_time()] {
    last_pause_ = device_.get_loop().get_time() - start_time;
    (this->*step)();
  });
}

// Lookups still apply the frozen deltas, so they return no address in a segment that this frees.
void Checkpointer::update_segments() {
  complete_waiters(device_.get_health());
  LiveBlockCounts& live_counts = job_.result.live_counts;
  for (uint64_t count = get_slice_size(); count > 0; --count) {
    if (!live_counts.empty()) {
      segments_.set_live_blocks(live_counts.back().first, live_counts.back().second);
      live_counts.pop_back();
    } else if (!segments_.mark_next_checkpointed()) {
      segments_.finish_checkpoint();
      segments_.update_map_reserve(device_.get_map_headroom_bytes());
      // Only a checkpoint measures the headroom again, and lets RocksDB compact deleted rows.
      if (segments_.is_limited_by_map()) trigger_.note_reclaimable_space();
      on_finished_();
      return mark_emptied_chunks();
    }
  }
  pause_before(&Checkpointer::update_segments);
}

void Checkpointer::mark_emptied_chunks() {
  auto& chunks = job_.result.emptied_chunks;
  if (chunks.empty()) return retire_deltas();
  for (uint64_t count = 8 * kMinSliceSize; count > 0 && !chunks.empty();
       --count, chunks.pop_back()) {
    replicas_.find_replica(chunks.back().first)->get_map().mark_emptied(chunks.back().second);
  }
  pause_before(&Checkpointer::mark_emptied_chunks);
}

void Checkpointer::retire_deltas() {
  uint64_t remaining_count = get_slice_size();
  for (; !job_.replicas.empty(); job_.replicas.pop_back()) {
    const FrozenReplica& replica = job_.replicas.back();
    BlockMap& map = replicas_.find_replica(replica.key)->get_map();
    remaining_count -= map.retire_frozen_delta(remaining_count);
    if (remaining_count == 0) {
      pause_before(&Checkpointer::retire_deltas);
      return;
    }
    map.set_merged_block_count(merger_.get_resident_rows().get_replica_blocks(replica.key));
    if (replica.is_purged) replicas_.remove_replica(replica.key);
  }
  trigger_.resume();
}

void Checkpointer::complete_waiters(const absl::Status& status) {
  // A waiter may destroy the store.
  for (StatusCallback& done : std::exchange(waiters_, {})) {
    device_.defer([done = std::move(done), status]() mutable { done(status); });
  }
}

}  // namespace remora::store
