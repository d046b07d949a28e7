#include "replication/attachment/store_choice.h"

namespace remora {

StoreId choose_store(const StoreConditions& stores, const proto::VolumeRecord& record,
                     StoreId admitting_store) {
  for (const proto::Member& member : record.members()) {
    const auto listed = stores.find(StoreId(member.store_id()));
    if (listed == stores.end()) continue;
    if (!listed->second.is_open) return {};
    if (listed->second.is_healthy) return listed->first;
  }
  StoreId chosen_id;
  uint64_t most_bytes = 0;
  for (const auto& [id, store] : stores) {
    if (!store.is_healthy) continue;
    if (id == admitting_store) return id;
    if (store.available_bytes <= most_bytes) continue;
    chosen_id = id;
    most_bytes = store.available_bytes;
  }
  return chosen_id;
}

}  // namespace remora
