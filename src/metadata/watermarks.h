// The value of a host's watermark key.
#pragma once

#include "io/key_value_store.h"
#include "proto/records.pb.h"

namespace remora::metadata {

// Converts the single-store fields that version 0.1.0 stored.
absl::StatusOr<proto::HostWatermark> decode_watermark(const KeyValue& entry);

// Returns null if that store is lost, or has never served.
const proto::StoreWatermark* find_store(const proto::HostWatermark& watermark, uint64_t store_id);
// Returns the last watermark of a lost store, or null if none is kept.
const proto::StoreWatermark* find_lost_store(const proto::HostWatermark& watermark,
                                             uint64_t store_id);

// Returns the store's entry, which is new if it had none or was lost.
proto::StoreWatermark& insert_store(proto::HostWatermark& watermark, uint64_t store_id);
// Moves the store's entry, if it has one, to the lost stores, of which the oldest are dropped.
void record_store_loss(proto::HostWatermark& watermark, uint64_t store_id);

}  // namespace remora::metadata
