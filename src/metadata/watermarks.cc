#include "metadata/watermarks.h"

#include <algorithm>

#include "metadata/encoding.h"

namespace remora::metadata {
namespace {

// Bounds a value that is written every 10 s.
constexpr int kMaxLostStoreCount = 16;

auto find_entry(auto& stores, uint64_t store_id) {
  return std::ranges::find(stores, store_id, &proto::StoreWatermark::store_id);
}

}  // namespace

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
  const auto store = find_entry(watermark.stores(), store_id);
  return store == watermark.stores().end() ? nullptr : &*store;
}

const proto::StoreWatermark* find_lost_store(const proto::HostWatermark& watermark,
                                             uint64_t store_id) {
  const auto store = find_entry(watermark.lost_stores(), store_id);
  return store == watermark.lost_stores().end() ? nullptr : &*store;
}

proto::StoreWatermark& insert_store(proto::HostWatermark& watermark, uint64_t store_id) {
  auto& lost_stores = *watermark.mutable_lost_stores();
  if (const auto lost = find_entry(lost_stores, store_id); lost != lost_stores.end()) {
    lost_stores.erase(lost);
  }
  auto& stores = *watermark.mutable_stores();
  const auto store = find_entry(stores, store_id);
  proto::StoreWatermark& entry = store == stores.end() ? *stores.Add() : *store;
  entry.set_store_id(store_id);
  return entry;
}

void record_store_loss(proto::HostWatermark& watermark, uint64_t store_id) {
  auto& stores = *watermark.mutable_stores();
  const auto store = find_entry(stores, store_id);
  if (store == stores.end()) return;
  auto& lost_stores = *watermark.mutable_lost_stores();
  *lost_stores.Add() = *store;
  stores.erase(store);
  if (lost_stores.size() > kMaxLostStoreCount) lost_stores.erase(lost_stores.begin());
}

}  // namespace remora::metadata
