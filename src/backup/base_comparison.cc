#include "backup/base_comparison.h"

#include <array>

#include "base/status_macros.h"

namespace remora::backup {
namespace {

uint32_t get_zero_block_checksum() {
  static const uint32_t kChecksum = compute_checksum(std::array<std::byte, kBlockBytes>{});
  return kChecksum;
}

}  // namespace

absl::Status BaseComparison::add_slice(BlockIndex first_block, const proto::FillResponse& slice) {
  const BlockIndex end_block(slice.end_block());
  unchanged_blocks_.add(first_block, end_block);
  BlockSet unwritten_blocks(first_block, end_block);
  std::span<const uint32_t> checksums(slice.checksums().data(), slice.checksums_size());
  for (const proto::BlockRun& run : slice.runs()) {
    const BlockIndex block(run.first_block());
    unwritten_blocks.remove(block, block + run.block_count());
    const uint64_t checksum_count = run.is_zero() ? 0 : run.block_count();
    if (checksum_count > checksums.size()) {
      return absl::InternalError(
          fmt::format("a slice lacks checksums of its run at first_block={}", block));
    }
    if (Sequence(run.version()) > base_sequence_) {
      unchanged_blocks_.remove(block, block + run.block_count());
    } else {
      for (uint64_t index = 0; index < checksum_count; ++index) {
        if (checksums[index] != get_zero_block_checksum())
          checksums_[block + index] = checksums[index];
      }
    }
    checksums = checksums.subspan(checksum_count);
  }
  if (parent_ != nullptr) {
    REMORA_RETURN_IF_ERROR(
        parent_->read_blocks(unwritten_blocks, [this](BlockIndex block, Bytes data) {
          for (; !data.empty(); ++block, data = data.subspan(kBlockBytes))
            checksums_[block] = compute_checksum(data.first(kBlockBytes));
          return absl::OkStatus();
        }));
  }
  if (end_block != end_block_ && get_chunk(end_block) == get_chunk(first_block))
    return absl::OkStatus();
  return compare_range(get_first_block(get_chunk(first_block)), end_block);
}

absl::Status BaseComparison::compare_range(BlockIndex begin, BlockIndex end) {
  BlockSet blocks(begin, end);
  blocks.intersect(unchanged_blocks_);
  unchanged_blocks_.remove(begin, end);
  REMORA_RETURN_IF_ERROR(base_.read_blocks(blocks, [this](BlockIndex block, Bytes data) {
    for (; !data.empty(); ++block, data = data.subspan(kBlockBytes)) {
      const auto entry = checksums_.extract(block);
      const uint32_t expected_checksum = entry ? entry.mapped() : get_zero_block_checksum();
      if (compute_checksum(data.first(kBlockBytes)) != expected_checksum) differing_block_ = block;
    }
    return absl::OkStatus();
  }));
  // A remaining block has data in the volume, and is zero in the base.
  const auto entry = checksums_.lower_bound(begin);
  if (entry != checksums_.end() && entry->first < end) differing_block_ = entry->first;
  return absl::OkStatus();
}

}  // namespace remora::backup
