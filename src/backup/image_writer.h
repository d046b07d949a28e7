#pragma once

#include <absl/status/status.h>

#include "base/bytes.h"
#include "base/types.h"

namespace remora::backup {

// The state of a volume that an export holds. It is stored in qcow2 images, so its layout is fixed.
struct ExportPoint {
  // In the same history, this block keeps its version and checksum or gets a higher version.
  struct NewestWrite {
    BlockIndex block;
    Sequence version;  // Zero if no block has had data.
    uint64_t checksum = 0;

    bool operator==(const NewestWrite&) const = default;
  };

  VolumeId volume_id;
  Epoch epoch;
  Sequence sequence;
  uint64_t size_bytes = 0;
  NewestWrite newest_write;

  bool operator==(const ExportPoint&) const = default;
};
static_assert(sizeof(ExportPoint) == 56 && PackedStruct<ExportPoint>);

// The output of an export. Blocks arrive in any order, and the last call for a block wins.
class ImageWriter {
 public:
  virtual ~ImageWriter() = default;
  // `data` is a whole number of blocks.
  virtual absl::Status write_blocks(BlockIndex first_block, Bytes data) = 0;
  virtual absl::Status zero_blocks(BlockIndex first_block, uint64_t block_count) = 0;
  // The last call.
  virtual absl::Status finish_image(const ExportPoint& point) = 0;
};

}  // namespace remora::backup
