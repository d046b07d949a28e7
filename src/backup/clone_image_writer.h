#pragma once

#include <fmt/core.h>

#include <memory>

#include "backup/image_writer.h"
#include "base/interval_set.h"

namespace remora::backup {

// Writes a clone's own blocks to an image that has its parent's, except for `damaged_blocks`. The
// image is complete only if the clone replaces each of those.
class CloneImageWriter final : public ImageWriter {
 public:
  CloneImageWriter(std::unique_ptr<ImageWriter> image, BlockSet damaged_blocks,
                   std::string parent_name)
      : image_(std::move(image)),
        damaged_blocks_(std::move(damaged_blocks)),
        parent_name_(std::move(parent_name)) {}

  absl::Status write_blocks(BlockIndex first_block, Bytes data) override {
    damaged_blocks_.remove(first_block, first_block + data.size() / kBlockBytes);
    return image_->write_blocks(first_block, data);
  }
  absl::Status zero_blocks(BlockIndex first_block, uint64_t block_count) override {
    damaged_blocks_.remove(first_block, first_block + block_count);
    return image_->zero_blocks(first_block, block_count);
  }
  absl::Status finish_image(const ExportPoint& point) override {
    if (damaged_blocks_.empty()) return image_->finish_image(point);
    return absl::DataLossError(fmt::format("block {} of snapshot '{}' has no intact copy",
                                           damaged_blocks_.get_begin(), parent_name_));
  }

 private:
  const std::unique_ptr<ImageWriter> image_;
  BlockSet damaged_blocks_;
  const std::string parent_name_;
};

}  // namespace remora::backup
