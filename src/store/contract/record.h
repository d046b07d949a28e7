// The unit of a volume's write stream.
#pragma once

#include <array>
#include <cstdint>

#include "base/bytes.h"
#include "base/types.h"

namespace remora {

enum class RecordKind : uint32_t {
  kData = 1,     // 1 to kMaxTransferBlocks blocks inside one chunk.
  kZero = 2,     // 1 to kMaxZeroBlocks blocks, in any number of chunks.
  kRelease = 3,  // No blocks. The last record of its epoch.
};

inline constexpr uint64_t kMaxZeroBlocks = 256 * kBlocksPerChunk;

struct RecordHeader {
  Epoch epoch;
  Sequence sequence;
  BlockIndex first_block;
  uint32_t block_count = 0;
  RecordKind kind = RecordKind::kData;
  AttachmentId successor_id;  // Of a release, where zero is a detach. Otherwise the stamp.

  uint32_t get_data_block_count() const { return kind == RecordKind::kData ? block_count : 0; }
  bool is_write() const { return kind == RecordKind::kData || kind == RecordKind::kZero; }

  // The *stamp* is the last snapshot before this record, or zero. It tells a replica that does not
  // know that snapshot which versions to retain. A release has none.
  Sequence get_snapshot_stamp() const {
    return Sequence(kind == RecordKind::kRelease ? 0 : successor_id.value());
  }
  void set_snapshot_stamp(Sequence stamp) {
    if (kind != RecordKind::kRelease) successor_id = AttachmentId(stamp.value());
  }
};
static_assert(sizeof(RecordHeader) == 40 && PackedStruct<RecordHeader>);

// The CRC32C of each data block, computed by the owner and verified by every reader.
using BlockChecksums = std::array<uint32_t, kMaxTransferBlocks>;

// Borrows its checksums and data.
struct RecordView {
  RecordHeader header;
  std::span<const uint32_t> checksums;
  Bytes data;
};

}  // namespace remora
