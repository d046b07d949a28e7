#include "store/replica/replica_table.h"

#include "base/check.h"

namespace remora::store {

ReplicaState& ReplicaTable::add_replica(ReplicaKey key, const ReplicaInfo& info) {
  REMORA_CHECK(key != 0 && ReplicaState::is_valid(info));
  const auto [state, is_new] =
      states_.emplace(key, std::make_unique<ReplicaState>(context_, key, info));
  REMORA_CHECK(is_new);
  raise_last_key(key);
  return *state->second;
}

void ReplicaTable::begin_checkpoint() {
  ++context_.checkpoint_count;
  context_.budget.reset();
  last_frozen_key_ = 0;
  sweep_work_ = 0;
  schedule_sweep();
}

std::optional<std::vector<FrozenReplica>> ReplicaTable::freeze_replicas() {
  constexpr size_t kMaxSliceBytes = 8 * kKiB;
  constexpr size_t kUnchangedCostBytes = 64;
  size_t size_bytes = 0;
  for (auto state = states_.upper_bound(last_frozen_key_); state != states_.end(); ++state) {
    if (size_bytes >= kMaxSliceBytes) return std::nullopt;
    size_bytes += kUnchangedCostBytes + state->second->freeze_if_due();
    last_frozen_key_ = state->first;
  }
  return std::exchange(context_.frozen_replicas, {});
}

void ReplicaTable::confirm_checkpoint(std::span<const FrozenReplica> replicas) {
  for (const FrozenReplica& replica : replicas)
    states_.at(replica.key)->confirm_checkpoint(replica);
  schedule_sweep();
}

void ReplicaTable::schedule_sweep() {
  if (context_.unswept_keys.empty() || sweep_timer_.is_running() || device_.is_failed()) return;
  if (sweep_work_ > context_.geometry.max_delta_work / 4) {
    return context_.trigger.request_checkpoint();
  }
  sweep_timer_.start(100us, [this] { sweep_next_replica(); });
}

void ReplicaTable::sweep_next_replica() {
  const absl::btree_set<ReplicaKey>& keys = context_.unswept_keys;
  if (keys.empty()) return;
  const auto next = keys.upper_bound(last_swept_key_);
  last_swept_key_ = next == keys.end() ? *keys.begin() : *next;
  sweep_work_ += states_.at(last_swept_key_)->sweep_chunks();
  schedule_sweep();
}

ReplicaState* ReplicaTable::find_replica(ReplicaKey key) const {
  const auto state = states_.find(key);
  return state == states_.end() ? nullptr : state->second.get();
}

IoError ReplicaTable::check_replica(ReplicaKey key, IoError error) const {
  if (device_.is_failed()) return IoError::kDeviceFailed;
  const ReplicaState* state = find_replica(key);
  return state == nullptr || state->is_deleted() ? IoError::kDeleted : error;
}

}  // namespace remora::store
