// The value of a host's watermark key.
#pragma once

#include "io/key_value_store.h"
#include "proto/records.pb.h"

namespace remora::metadata {

// Converts the single-store fields that version 0.1.0 stored.
absl::StatusOr<proto::HostWatermark> decode_watermark(const KeyValue& entry);

// Returns null if that store is lost, or has never served.
const proto::StoreWatermark* find_store(const proto::HostWatermark& watermark, uint64_t store_id);

}  // namespace remora::metadata
