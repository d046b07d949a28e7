#pragma once

#include <absl/container/btree_map.h>

#include "backup/image_reader.h"
#include "base/chunk_bitmap.h"
#include "images/export_chain.h"
#include "images/image_file.h"

namespace remora::images {

// Reads the content of a chain of exports of any length. Blocks, and fails with kCancelled once
// is_interrupted(). qemu-img concatenates the names of all backing files, which can exceed
// PATH_MAX.
class ExportReader final : public backup::ImageReader {
 public:
  // `chain` is ordered as by read_export_chain(). An empty one reads as zeros.
  static absl::StatusOr<ExportReader> open_chain(std::span<const ExportFile> chain);

  absl::Status read_blocks(const BlockSet& blocks, BlockVisitor visit) const override;
  // Visits the blocks that the chain defines, as data or as zeros, one chunk at a time.
  absl::Status list_blocks(absl::FunctionRef<absl::Status(const BlockSet&)> visit) const;
  // Returns the size of the blocks that the chain stores, zeros included. Reads only its tables.
  absl::StatusOr<uint64_t> count_allocated_bytes() const;

 private:
  struct Layer {
    std::string path;
    std::shared_ptr<const ImageFile> file;  // Null if descriptors are scarce.
    uint64_t size_bytes = 0;                // Of the volume.
    Qcow2Layout layout;
    bool has_base = false;
    absl::btree_map<uint64_t, uint64_t> l2_offsets;  // By L1 index.
  };
  struct Extent {
    BlockIndex begin;
    BlockIndex end;
    uint64_t file_offset = 0;  // Zero for zeros.
    uint8_t sector_mask = 0;   // If nonzero, this is one block, and its other sectors are zeros.

    uint64_t get_file_offset(BlockIndex block) const {
      return file_offset == 0 ? 0 : file_offset + (block - begin) * kBlockBytes;
    }
  };
  using ExtentVisitor =
      absl::FunctionRef<absl::Status(const Layer&, const ImageFile&, const Extent&)>;

  absl::Status add_layer(const ExportFile& description);
  // Visits each of `blocks`, which are in `chunk`, in the newest layer that defines it.
  absl::Status resolve_blocks(ChunkIndex chunk, BlockSet blocks, ExtentVisitor visit) const;
  static absl::StatusOr<std::vector<Extent>> read_extents(const Layer& layer, const ImageFile& file,
                                                          uint64_t l2_offset, ChunkIndex chunk);

  std::vector<Layer> layers_;  // Newest first.
  ChunkBitmap mapped_chunks_;  // Those for which any layer has an L2 table.
};

}  // namespace remora::images
