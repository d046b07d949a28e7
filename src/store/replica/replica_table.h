#pragma once

#include "store/replica/replica_state.h"

namespace remora::store {

// The replicas of a store, including deleted ones whose chunks are still being dropped.
// Asynchronous operations refer to a replica by key, since it may be deleted while they run.
class ReplicaTable {
 public:
  using States = absl::btree_map<ReplicaKey, std::unique_ptr<ReplicaState>>;

  ReplicaTable(Device& device, ReplicaState::Context context)
      : device_(device), context_(std::move(context)), sweep_timer_(device.get_loop()) {}

  // `key` must be unused.
  ReplicaState& add_replica(ReplicaKey key, const ReplicaInfo& info);
  void remove_replica(ReplicaKey key) {
    states_.erase(key);
    context_.unswept_keys.erase(key);
  }
  States take_states() { return std::move(states_); }
  const States& get_states() const { return states_; }
  DeletionMarkers& get_deletions() const { return context_.deletions; }
  uint64_t get_retained_block_count() const { return context_.retained_block_count; }
  ReplicaKey get_last_key() const { return last_key_; }
  void raise_last_key(ReplicaKey key) { last_key_ = std::max(last_key_, key); }

  // Every existing replica is now to be frozen: by freeze_replicas(), or before its next mutation.
  void begin_checkpoint();
  // Freezes a few. Once all are frozen, returns those that had changed.
  std::optional<std::vector<FrozenReplica>> freeze_replicas();
  // Called as soon as the checkpoint with `replicas` is durable.
  void confirm_checkpoint(std::span<const FrozenReplica> replicas);
  // Continues, in the background, to drop the chunks that trims and deletions have left.
  void schedule_sweep();

  ReplicaState* find_replica(ReplicaKey key) const;
  // Returns kDeviceFailed or kDeleted if an operation on the replica must fail, otherwise `error`.
  IoError check_replica(ReplicaKey key, IoError error = IoError::kNone) const;

  // Calls `done(error, state)` when the entries of `blocks` can be looked up, which is inside this
  // call if their pages are cached. `state` is null after an error. `blocks` must outlive the call
  // of `done`.
  template <class Function>
  void load_blocks(ReplicaKey key, std::span<const BlockIndex> blocks, Function done) {
    if (const IoError error = check_replica(key); error != IoError::kNone) {
      done(error, nullptr);
      return;
    }
    ReplicaState* state = find_replica(key);
    std::vector<PageId> pages = state->get_map().find_pages_to_load(blocks);
    if (pages.empty()) {
      done(IoError::kNone, state);
      return;
    }
    context_.cache.load_pages(std::move(pages),
                              [this, key, blocks, done = std::move(done)](IoError) mutable {
                                load_blocks(key, blocks, std::move(done));
                              });
  }

 private:
  void sweep_next_replica();

  Device& device_;
  ReplicaState::Context context_;
  States states_;
  ReplicaKey last_key_ = 0;
  ReplicaKey last_frozen_key_ = 0;
  ReplicaKey last_swept_key_ = 0;
  uint64_t sweep_work_ = 0;  // Since the last checkpoint began.
  Timer sweep_timer_;
};

}  // namespace remora::store
