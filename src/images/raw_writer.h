#pragma once

#include "backup/image_writer.h"
#include "base/chunk_bitmap.h"
#include "os/partial_file.h"

namespace remora::images {

// Writes a full export to an empty file, as a sparse raw image. Blocks.
class RawWriter final : public backup::ImageWriter {
 public:
  explicit RawWriter(PartialFile& file) : file_(file) {}

  absl::Status write_blocks(BlockIndex first_block, Bytes data) override;
  absl::Status zero_blocks(BlockIndex first_block, uint64_t block_count) override;
  absl::Status finish_image(const backup::ExportPoint& point) override {
    return file_.set_size(point.size_bytes);
  }

 private:
  PartialFile& file_;
  ChunkBitmap written_chunks_;
};

}  // namespace remora::images
