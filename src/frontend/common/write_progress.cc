#include "frontend/common/write_progress.h"

namespace remora {

WriteProgress take_write_progress(CommittedBlocksByRequest& committed_blocks, uint64_t key) {
  auto entry = committed_blocks.extract(key);
  return entry ? std::make_shared<CommittedBlocks>(std::move(entry.mapped())) : nullptr;
}

WriteProgress create_write_progress(uint64_t offset_bytes, uint64_t size_bytes) {
  const auto is_within_one = [&](uint64_t unit_bytes) {
    return offset_bytes % unit_bytes + size_bytes <= unit_bytes;
  };
  const bool is_aligned = offset_bytes % kBlockBytes == 0 && size_bytes % kBlockBytes == 0;
  const bool is_one_record =
      is_aligned ? size_bytes <= kMaxTransferBlocks * kBlockBytes && is_within_one(kChunkBytes)
                 : is_within_one(kBlockBytes);
  return is_one_record ? nullptr : std::make_shared<CommittedBlocks>();
}

void submit_write(BlockDevice& device, TrackedWrite write, BlockDevice::Completion done) {
  if (write.progress) return device.write_with_progress(std::move(write), std::move(done));
  device.BlockDevice::write_with_progress(std::move(write), std::move(done));
}

}  // namespace remora
