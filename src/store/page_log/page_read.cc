#include "store/page_log/page_read.h"

#include <algorithm>

namespace remora::store {
namespace {

constexpr uint64_t kMaxExtentBlocks = 64 * kKiB / kBlockBytes;
// Reading more unneeded blocks than this costs the device more than another request.
constexpr uint64_t kMaxGapBlocks = 2;

}  // namespace

PageRead::PageRead(const PageLog& log, std::span<const PageId> ids)
    : log_(log),
      ids_(ids),
      initial_number_(log.get_published_number()),
      locations_(log.get_directory().find_locations(ids)),
      max_checkpoint_number_(log.get_published_number()) {
  absl::InlinedVector<uint32_t, 4> blocks;
  blocks.reserve(ids.size());
  for (const PageLocation location : locations_) {
    if (location.is_in_log()) blocks.push_back(location.get_block());
  }
  std::ranges::sort(blocks);
  for (size_t index = 0; index < blocks.size();) {
    const uint64_t first_block = blocks[index];
    uint64_t end_block = first_block;
    for (; index < blocks.size() && blocks[index] <= end_block + kMaxGapBlocks &&
           blocks[index] < first_block + kMaxExtentBlocks;
         ++index) {
      end_block = blocks[index] + 1;
    }
    extents_.push_back({first_block, Buffer((end_block - first_block) * kBlockBytes)});
  }
}

bool PageRead::are_all_in_log() const {
  return std::ranges::all_of(locations_, &PageLocation::is_in_log);
}

std::optional<PackedPage> PageRead::find_page(size_t index, const Geometry& geometry) {
  const uint64_t block_index = locations_[index].get_block();
  const PageExtent& extent =
      *std::prev(std::ranges::upper_bound(extents_, block_index, {}, &PageExtent::first_block));
  const Bytes block =
      extent.buffer.bytes().subspan((block_index - extent.first_block) * kBlockBytes, kBlockBytes);
  if (verified_block_ != block_index) {
    const std::optional<PageBlockHeader> header = verify_page_block(block, block_index);
    if (!header || header->checkpoint_number > max_checkpoint_number_) return std::nullopt;
    if (header->generation != log_.get_generation(block_index)) return std::nullopt;
    verified_block_ = block_index;
  }
  Bytes record;
  visit_page_records(block, [&](const PageId& id, Bytes bytes) {
    if (id == ids_[index]) record = bytes;
  });
  return PackedPage::parse_bytes(record, is_zero_page(ids_[index].index), geometry);
}

}  // namespace remora::store
