#include "store/checkpointer.h"

#include "base/status_macros.h"
#include "store/superblock.h"

namespace remora::store {
namespace {

constexpr uint64_t kSliceSize = 48;
constexpr Duration kSlicePause = 20us;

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

void Checkpointer::start_checkpoint() {
  waiters_ = std::exchange(next_waiters_, {});
  const LogCursor cursor = log_.close_commit();
  if (!device_.is_failed()) {
    next_.set_number(next_.number() + 1);
    next_.set_last_replica_key(replicas_.get_last_key());
    next_.set_log_nonce(cursor.nonce);
    next_.set_log_position(cursor.position);
    next_.set_log_segment(cursor.segment);
    next_.set_log_offset_blocks(cursor.offset_blocks);
    next_.set_log_next_segment(cursor.next_segment);
    job_ = {.checkpoint = next_, .deletions = replicas_.get_deletions().take_unwritten_markers()};
    freeze_replicas();
    segments_.begin_checkpoint();
  }
  log_.wait_until_durable(cursor.position, 0, continue_with(&Checkpointer::sync_data));
}

void Checkpointer::freeze_replicas() {
  for (const auto& [key, state] : replicas_.get_states()) {
    const bool is_purged = state->is_deleted() && state->purge_chunks();
    if (state->is_deleted() && !is_purged) trigger_.request_checkpoint();
    if (!state->take_modified_flag()) continue;
    job_.replicas.push_back({.key = key, .delta = &state->get_map().freeze_delta()});
    if (!is_purged) job_.replicas.back().state = state->encode();
  }
}

Disk::Completion Checkpointer::continue_with(void (Checkpointer::*step)()) {
  return [this, step](IoError error) {
    if (error == IoError::kNone) {
      (this->*step)();
    } else {
      complete_waiters();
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
  std::vector<std::pair<ReplicaKey, const MapDelta*>> deltas;
  for (const FrozenReplica& replica : replicas) {
    deltas.emplace_back(replica.key, replica.delta);
    if (replica.state) {
      put_row(batch, {Table::kReplica, replica.key}, *replica.state);
    } else {
      delete_row(batch, {Table::kReplica, replica.key});
    }
  }
  DeletionMarkers::write_rows(deletions, batch);
  put_row(batch, {Table::kCheckpoint}, checkpoint);
  REMORA_ASSIGN_OR_RETURN(live_counts,
                          merger.merge_deltas(deltas, checkpoint.number(), reader, batch));
  return absl::OkStatus();
}

// Once segments are reused, an older map database no longer describes the data file.
void Checkpointer::confirm_checkpoint() {
  durable_ = job_.checkpoint;
  cache_.invalidate_loads();
  write_superblock(durable_.number(), &Checkpointer::retire_deltas);
}

void Checkpointer::retire_deltas() {
  complete_waiters();
  uint64_t remaining_count = kSliceSize;
  for (; !job_.replicas.empty(); job_.replicas.pop_back()) {
    const FrozenReplica& replica = job_.replicas.back();
    BlockMap& map = replicas_.find_replica(replica.key)->get_map();
    remaining_count -= map.retire_frozen_delta(remaining_count);
    if (remaining_count == 0) {
      slice_timer_.start(kSlicePause, [this] { retire_deltas(); });
      return;
    }
    map.set_merged_block_count(merger_.get_resident_rows().get_replica_blocks(replica.key));
    if (!replica.state) replicas_.remove_replica(replica.key);
  }
  update_segments();
}

void Checkpointer::update_segments() {
  for (uint64_t count = 0; count < kSliceSize; ++count) {
    if (!job_.live_counts.empty()) {
      segments_.set_live_blocks(job_.live_counts.back().first, job_.live_counts.back().second);
      job_.live_counts.pop_back();
    } else if (!segments_.settle_next_segment()) {
      segments_.finish_checkpoint();
      on_finished_();
      trigger_.resume();
      return;
    }
  }
  slice_timer_.start(kSlicePause, [this] { update_segments(); });
}

void Checkpointer::complete_waiters() {
  // A waiter may destroy the store.
  for (StatusCallback& done : std::exchange(waiters_, {})) {
    device_.defer(
        [done = std::move(done), status = device_.get_health()]() mutable { done(status); });
  }
}

}  // namespace remora::store
