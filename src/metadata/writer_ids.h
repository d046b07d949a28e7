#pragma once

#include <cstdint>

#include "proto/records.pb.h"

namespace remora::metadata {

// Recorded for an instance that has gained its `memory_snapshot_id` while it ran, so that its
// earlier images, which have none, do not match its writes.
inline constexpr uint64_t kUnprovenSaveId = ~uint64_t{0};

// Returns the VolumeRecord.last_writer_id for an attachment's writes. The record has any other
// `memory_snapshot_id` only once the attachment's domain has ended in a save with that id.
inline uint64_t get_writer_id(uint64_t attachment_id, uint64_t memory_snapshot_id) {
  return attachment_id ^ memory_snapshot_id;
}

// Adds the kUnprovenSaveId that a host of version 0.5.0 has omitted.
inline uint64_t get_last_writer_id(const proto::VolumeRecord& record) {
  const uint64_t id = record.last_writer_id();
  return id != 0 && id == record.upgraded_attachment_id() ? get_writer_id(id, kUnprovenSaveId) : id;
}

}  // namespace remora::metadata
