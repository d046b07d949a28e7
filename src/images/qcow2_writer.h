#pragma once

#include "images/export_chain.h"
#include "os/partial_file.h"

namespace remora::images {

// Writes an export to an empty file, as a qcow2 image. Blocks. qemu-nbd is too slow for a guest's
// random writes; see journal/online-backup.md.
//
// Clusters are appended and never freed, so each has the reference count 1. Only the L1 table is in
// memory. An overlay has subclusters, so a write never reads the backing file.
// write_export_header() completes the image.
class Qcow2Writer final : public backup::ImageWriter {
 public:
  Qcow2Writer(PartialFile& file, Qcow2Layout layout);

  absl::Status write_blocks(BlockIndex first_block, Bytes data) override {
    return update_range(first_block.value() * kBlockBytes, data.size(), data);
  }
  absl::Status zero_blocks(BlockIndex first_block, uint64_t block_count) override {
    return update_range(first_block.value() * kBlockBytes, block_count * kBlockBytes, {});
  }
  absl::Status finish_image(const backup::ExportPoint& point) override;

 private:
  using Word = nbd::BigEndian<uint64_t>;

  // In these three, empty `data` stands for zeros.
  absl::Status update_range(uint64_t offset_bytes, uint64_t length_bytes, Bytes data);
  absl::Status update_l2_table(uint64_t offset_bytes, uint64_t length_bytes, Bytes data);
  absl::Status update_cluster(std::span<Word> entry, uint64_t offset_bytes, uint64_t length_bytes,
                              Bytes data);
  uint64_t allocate_clusters(uint64_t size_bytes);
  absl::Status write_refcounts(Qcow2Header& header);

  PartialFile& file_;
  const Qcow2Layout layout_;
  const uint64_t cluster_bytes_;
  const uint64_t entry_word_count_;
  const uint64_t l2_range_bytes_;
  std::vector<Word> l1_table_;
  uint64_t file_bytes_;
};

}  // namespace remora::images
