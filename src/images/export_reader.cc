#include "images/export_reader.h"

#include <unistd.h>

#include "backup/zero_runs.h"
#include "os/interrupt.h"

namespace remora::images {
namespace {

constexpr uint64_t kWordBytes = sizeof(uint64_t);

uint64_t load_word(std::string_view table, uint64_t index) {
  nbd::BigEndian<uint64_t> word;
  copy_bytes(view_text(table.substr(index * kWordBytes, kWordBytes)),
             view_mutable_struct(word).data());
  return word;
}

enum class BlockState : uint8_t { kUnallocated, kZero, kData, kMixed, kInvalid };

// `bitmap` is the second word of an extended L2 entry. `offset_bytes` is within the cluster.
BlockState get_block_state(uint64_t entry, std::optional<uint64_t> bitmap, uint64_t offset_bytes) {
  const bool has_cluster = (entry & Qcow2Layout::kOffsetMask) != 0;
  if ((entry & Qcow2Layout::kCompressedFlag) != 0) return BlockState::kInvalid;
  if (!bitmap) {
    if ((entry & Qcow2Layout::kZeroFlag) != 0) return BlockState::kZero;
    return has_cluster ? BlockState::kData : BlockState::kUnallocated;
  }
  const uint64_t data_bits = Qcow2Layout::get_subcluster_bits(offset_bytes, kBlockBytes);
  const uint64_t zero_bits = data_bits << Qcow2Layout::kSubclusterCount;
  const uint64_t bits = *bitmap & (data_bits | zero_bits);
  if (bits == 0) return BlockState::kUnallocated;
  if (bits == zero_bits) return BlockState::kZero;
  const uint64_t allocated_bits = bits & data_bits;
  if ((allocated_bits != 0 && !has_cluster) ||
      (allocated_bits << Qcow2Layout::kSubclusterCount & bits) != 0)
    return BlockState::kInvalid;
  return bits == data_bits ? BlockState::kData : BlockState::kMixed;
}

// The file may end before the sectors that `sector_mask` lacks.
absl::StatusOr<std::string> read_sectors(const ImageFile& file, uint64_t file_offset,
                                         uint8_t sector_mask) {
  std::string block(kBlockBytes, '\0');
  for (uint64_t index = 0; index < kBlockBytes / kSectorBytes; ++index) {
    if ((sector_mask >> index & 1) == 0) continue;
    REMORA_ASSIGN_OR_RETURN(
        const std::string sector,
        file.read_part("a data cluster", file_offset + index * kSectorBytes, kSectorBytes));
    block.replace(index * kSectorBytes, kSectorBytes, sector);
  }
  return block;
}

absl::StatusOr<std::shared_ptr<const ImageFile>> open_shared_image(const std::string& path) {
  REMORA_ASSIGN_OR_RETURN(ImageFile file, open_image(path));
  return std::make_shared<const ImageFile>(std::move(file));
}

}  // namespace

absl::StatusOr<ExportReader> ExportReader::open_chain(std::span<const ExportFile> chain) {
  ExportReader reader;
  for (const ExportFile& file : chain) REMORA_RETURN_IF_ERROR(reader.add_layer(file));
  return reader;
}

absl::Status ExportReader::add_layer(const ExportFile& description) {
  const Qcow2Header& header = description.header;
  const Qcow2Layout layout{.is_overlay = description.is_overlay()};
  const uint64_t range_bytes = layout.get_l2_range_bytes();
  const uint64_t entry_count = divide_rounding_up(header.size, range_bytes);
  if (header.size != description.point.size_bytes || header.size > kMaxVolumeBytes ||
      header.cluster_bits != layout.get_cluster_bits() || header.crypt_method != 0 ||
      header.incompatible_features != layout.get_incompatible_features() ||
      header.l1_size < entry_count) {
    return make_corrupt_header_error(description.path);
  }
  Layer layer{.path = description.path,
              .size_bytes = header.size,
              .layout = layout,
              .has_base = !description.backing_name.empty()};
  REMORA_ASSIGN_OR_RETURN(layer.file, open_shared_image(layer.path));
  REMORA_ASSIGN_OR_RETURN(
      const std::string table,
      layer.file->read_part("a cluster table", header.l1_table_offset, entry_count * kWordBytes));
  for (uint64_t index = 0; index < entry_count; ++index) {
    const uint64_t l2_offset = load_word(table, index) & Qcow2Layout::kOffsetMask;
    if (l2_offset == 0) continue;
    layer.l2_offsets[index] = l2_offset;
    mapped_chunks_.add(ChunkIndex(index * range_bytes / kChunkBytes),
                       ChunkIndex((index + 1) * range_bytes / kChunkBytes));
  }
  if (layer.file->descriptor.get() > getdtablesize() / 2) layer.file.reset();
  layers_.push_back(std::move(layer));
  return absl::OkStatus();
}

absl::Status ExportReader::read_blocks(const BlockSet& blocks, BlockVisitor visit) const {
  const auto read_extent = [&](const Layer& layer, const ImageFile& file,
                               const Extent& extent) -> absl::Status {
    if (extent.file_offset == 0) return absl::OkStatus();
    const uint64_t length_bytes = (extent.end - extent.begin) * kBlockBytes;
    const uint64_t remaining_bytes = layer.size_bytes - extent.begin.value() * kBlockBytes;
    REMORA_ASSIGN_OR_RETURN(std::string data,
                            extent.sector_mask != 0
                                ? read_sectors(file, extent.file_offset, extent.sector_mask)
                                : file.read_part("a data cluster", extent.file_offset,
                                                 std::min(length_bytes, remaining_bytes)));
    data.resize(length_bytes);
    return backup::split_zero_runs(extent.begin, view_text(data),
                                   [&](BlockIndex first_block, Bytes run, bool is_zero) {
                                     return is_zero ? absl::OkStatus() : visit(first_block, run);
                                   });
  };
  if (blocks.empty()) return absl::OkStatus();
  for (auto chunk = mapped_chunks_.find_first(get_chunk(blocks.get_begin()));
       chunk && get_first_block(*chunk) < blocks.get_end();
       chunk = mapped_chunks_.find_first(*chunk + 1)) {
    BlockSet chunk_blocks(get_first_block(*chunk), get_first_block(*chunk + 1));
    chunk_blocks.intersect(blocks);
    REMORA_RETURN_IF_ERROR(resolve_blocks(*chunk, std::move(chunk_blocks), read_extent));
  }
  return absl::OkStatus();
}

absl::Status ExportReader::list_blocks(
    absl::FunctionRef<absl::Status(const BlockSet&)> visit) const {
  for (auto chunk = mapped_chunks_.find_first(); chunk;
       chunk = mapped_chunks_.find_first(*chunk + 1)) {
    BlockSet blocks;
    const auto add_extent = [&](const Layer&, const ImageFile&, const Extent& extent) {
      blocks.add(extent.begin, extent.end);
      return absl::OkStatus();
    };
    REMORA_RETURN_IF_ERROR(resolve_blocks(
        *chunk, BlockSet(get_first_block(*chunk), get_first_block(*chunk + 1)), add_extent));
    REMORA_RETURN_IF_ERROR(visit(blocks));
  }
  return absl::OkStatus();
}

absl::StatusOr<uint64_t> ExportReader::count_allocated_bytes() const {
  uint64_t data_bytes = 0;
  const auto add_extent = [&](const Layer&, const ImageFile&, const Extent& extent) {
    if (extent.file_offset != 0) data_bytes += (extent.end - extent.begin) * kBlockBytes;
    return absl::OkStatus();
  };
  for (auto chunk = mapped_chunks_.find_first(); chunk;
       chunk = mapped_chunks_.find_first(*chunk + 1)) {
    REMORA_RETURN_IF_ERROR(resolve_blocks(
        *chunk, BlockSet(get_first_block(*chunk), get_first_block(*chunk + 1)), add_extent));
  }
  return data_bytes;
}

absl::Status ExportReader::resolve_blocks(ChunkIndex chunk, BlockSet blocks,
                                          ExtentVisitor visit) const {
  if (is_interrupted()) return absl::CancelledError("interrupted");
  for (const Layer& layer : layers_) {
    if (blocks.empty()) break;
    const auto table =
        layer.l2_offsets.find(chunk.value() * kChunkBytes / layer.layout.get_l2_range_bytes());
    if (table == layer.l2_offsets.end()) continue;
    std::shared_ptr<const ImageFile> file = layer.file;
    if (!file) {
      REMORA_ASSIGN_OR_RETURN(file, open_shared_image(layer.path));
    }
    REMORA_ASSIGN_OR_RETURN(const auto extents, read_extents(layer, *file, table->second, chunk));
    for (const Extent& extent : extents) {
      BlockSet visible_blocks(extent.begin, extent.end);
      visible_blocks.intersect(blocks);
      blocks.remove(extent.begin, extent.end);
      for (const auto& [begin, end] : visible_blocks.intervals()) {
        REMORA_RETURN_IF_ERROR(
            visit(layer, *file, {begin, end, extent.get_file_offset(begin), extent.sector_mask}));
      }
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<ExportReader::Extent>> ExportReader::read_extents(const Layer& layer,
                                                                             const ImageFile& file,
                                                                             uint64_t l2_offset,
                                                                             ChunkIndex chunk) {
  const uint64_t cluster_bytes = layer.layout.get_cluster_bytes();
  const uint64_t entry_word_count = layer.layout.get_entry_word_count();
  const auto get_word_index = [&](uint64_t offset_bytes) {
    return offset_bytes / cluster_bytes * entry_word_count;
  };
  const uint64_t chunk_offset = chunk.value() * kChunkBytes;
  const uint64_t first_word = get_word_index(chunk_offset % layer.layout.get_l2_range_bytes());
  REMORA_ASSIGN_OR_RETURN(const std::string table,
                          file.read_part("a cluster table", l2_offset + first_word * kWordBytes,
                                         get_word_index(kChunkBytes) * kWordBytes));
  std::vector<Extent> extents;
  for (uint64_t offset_bytes = 0;
       offset_bytes < kChunkBytes && chunk_offset + offset_bytes < layer.size_bytes;
       offset_bytes += kBlockBytes) {
    const BlockIndex block = get_first_block(chunk) + offset_bytes / kBlockBytes;
    const uint64_t entry = load_word(table, get_word_index(offset_bytes));
    std::optional<uint64_t> bitmap;
    if (layer.layout.is_overlay) bitmap = load_word(table, get_word_index(offset_bytes) + 1);
    const BlockState state = get_block_state(entry, bitmap, offset_bytes % cluster_bytes);
    if (state == BlockState::kUnallocated) continue;
    // `qemu-img rebase` copies only the nonzero sectors of the base that it removes.
    if (state == BlockState::kInvalid || (state == BlockState::kMixed && layer.has_base)) {
      return absl::DataLossError(fmt::format(
          "{} is corrupt or has been written since its export: invalid L2 entry of block {}",
          layer.path, block));
    }
    const auto sector_mask = static_cast<uint8_t>(
        state == BlockState::kMixed
            ? bitmap.value_or(0) >> (offset_bytes % cluster_bytes / kSectorBytes)
            : 0);
    const uint64_t file_offset =
        state == BlockState::kData || sector_mask != 0
            ? (entry & Qcow2Layout::kOffsetMask) + offset_bytes % cluster_bytes
            : 0;
    if (extents.empty() || extents.back().end != block || sector_mask != 0 ||
        extents.back().sector_mask != 0 || extents.back().get_file_offset(block) != file_offset) {
      extents.push_back({block, block, file_offset, sector_mask});
    }
    ++extents.back().end;
  }
  return extents;
}

}  // namespace remora::images
