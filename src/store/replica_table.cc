#include "store/replica_table.h"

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
