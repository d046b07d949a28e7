#include "metadata/watermarks.h"

#include <algorithm>

#include "metadata/encoding.h"

namespace remora::metadata {

absl::StatusOr<proto::HostWatermark> decode_watermark(const KeyValue& entry) {
  auto watermark = decode_value<proto::HostWatermark>(entry);
  if (!watermark.ok()) return watermark;
  if (watermark->stores().empty() && watermark->store_id() != 0) {
    proto::StoreWatermark& store = *watermark->add_stores();
    store.set_store_id(watermark->store_id());
    store.set_boot_count(watermark->boot_count());
    store.set_log_position(watermark->log_position());
  }
  watermark->clear_store_id();
  watermark->clear_log_position();
  return watermark;
}

const proto::StoreWatermark* find_store(const proto::HostWatermark& watermark, uint64_t store_id) {
  const auto store =
      std::ranges::find(watermark.stores(), store_id, &proto::StoreWatermark::store_id);
  return store == watermark.stores().end() ? nullptr : &*store;
}

}  // namespace remora::metadata
