#pragma once

#include <cstdint>

namespace remora::metadata {

// Returns the VolumeRecord.last_writer_id for an attachment's writes. The record has a
// `memory_snapshot_id` only once the attachment's domain has ended in a save with that id.
inline uint64_t get_writer_id(uint64_t attachment_id, uint64_t memory_snapshot_id) {
  return attachment_id ^ memory_snapshot_id;
}

}  // namespace remora::metadata
