#include "replication/attachment/store_choice.h"

namespace remora {

StoreId choose_store(const HostStores& stores, const proto::VolumeRecord& record,
                     StoreId admitting_store) {
  for (const proto::Member& member : record.members()) {
    const auto listed = stores.find(StoreId(member.store_id()));
    if (listed == stores.end()) continue;
    if (listed->second == nullptr) return {};
    if (listed->second->get_health().ok()) return listed->first;
  }
  StoreId chosen_id;
  uint64_t most_bytes = 0;
  for (const auto& [id, store] : stores) {
    if (store == nullptr || !store->get_health().ok()) continue;
    if (id == admitting_store) return id;
    const uint64_t available_bytes = store->get_usage().available_bytes;
    if (available_bytes <= most_bytes) continue;
    chosen_id = id;
    most_bytes = available_bytes;
  }
  return chosen_id;
}

}  // namespace remora
