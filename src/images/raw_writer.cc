#include "images/raw_writer.h"

#include "base/status_macros.h"

namespace remora::images {

absl::Status RawWriter::write_blocks(BlockIndex first_block, Bytes data) {
  const BlockIndex last_block = first_block + (data.size() / kBlockBytes - 1);
  written_chunks_.add(get_chunk(first_block), get_chunk(last_block) + 1);
  return file_.write_at(first_block.value() * kBlockBytes, data);
}

absl::Status RawWriter::zero_blocks(BlockIndex first_block, uint64_t block_count) {
  const BlockIndex end_block = first_block + block_count;
  for (auto chunk = written_chunks_.find_first(get_chunk(first_block));
       chunk && get_first_block(*chunk) < end_block;
       chunk = written_chunks_.find_first(*chunk + 1)) {
    const BlockIndex begin = std::max(first_block, get_first_block(*chunk));
    const BlockIndex end = std::min(end_block, get_first_block(*chunk + 1));
    REMORA_RETURN_IF_ERROR(
        file_.zero_range(begin.value() * kBlockBytes, (end - begin) * kBlockBytes));
  }
  return absl::OkStatus();
}

}  // namespace remora::images
