#include "node/restart_evidence.h"

#include <algorithm>

namespace remora {

uint64_t RestartEvidence::take_intact_since(const StoreWatermark& opened, uint64_t boot_count) {
  const auto entry =
      std::ranges::find(recorded_, opened.store_id.value(), &proto::StoreWatermark::store_id);
  if (entry == recorded_.end()) return boot_count;
  const proto::StoreWatermark recorded = std::move(*entry);
  recorded_.erase(entry);
  // A watermark says nothing about a later boot, which a restored etcd has forgotten.
  const auto is_reached = [&](const StoreWatermark& watermark) {
    return opened.store_id == watermark.store_id && opened.boot_count == watermark.boot_count &&
           opened.log_position >= watermark.log_position;
  };
  const bool is_intact =
      recorded.intact_since_boot_count() != 0 &&
      is_reached({opened.store_id, recorded.boot_count(), recorded.log_position()}) &&
      (recorded.is_final() || std::ranges::any_of(in_memory_, is_reached));
  return is_intact ? recorded.intact_since_boot_count() : boot_count;
}

}  // namespace remora
