// The committed blocks of unanswered writes. A client may have read and overwritten them, so the
// daemon that repeats such a write after a planned restart must skip them.
#pragma once

#include <map>

#include "io/block_device.h"

namespace remora {

// Each frontend defines the key that identifies a request.
using CommittedBlocksByRequest = std::map<uint64_t, BlockSet>;

// Removes the entry of `key`, and returns it. Returns null if there is none.
WriteProgress take_write_progress(CommittedBlocksByRequest& committed_blocks, uint64_t key);
// Returns null, without an allocation, if the device commits the range atomically.
WriteProgress create_write_progress(uint64_t offset_bytes, uint64_t size_bytes);
// `write.progress` may be null.
void submit_write(BlockDevice& device, TrackedWrite write, BlockDevice::Completion done);

}  // namespace remora
