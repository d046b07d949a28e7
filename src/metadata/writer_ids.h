#pragma once

#include <cstdint>

namespace remora::metadata {

// Recorded for an instance that has gained its `memory_snapshot_id` while it ran, so that its
// earlier images, which have none, do not match its writes.
inline constexpr uint64_t kUnprovenSaveId = ~uint64_t{0};

// Returns the VolumeRecord.last_writer_id for an attachment's writes. The record has any other
// `memory_snapshot_id` only once the attachment's domain has ended in a save with that id.
inline uint64_t get_writer_id(uint64_t attachment_id, uint64_t memory_snapshot_id) {
  return attachment_id ^ memory_snapshot_id;
}

}  // namespace remora::metadata
