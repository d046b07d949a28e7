#pragma once

#include <cstdint>

namespace remora::metadata {

// Returns the VolumeRecord.last_writer_id for an attachment's writes. It changes with each memory
// snapshot of the attachment's domain, whose image must not be restored over later writes.
inline uint64_t get_writer_id(uint64_t attachment_id, uint64_t memory_snapshot_id) {
  return attachment_id ^ memory_snapshot_id;
}

}  // namespace remora::metadata
