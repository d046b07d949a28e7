// The second step of a salvage: reads the highest surviving version of each block.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>

#include "recovery/salvage_survey.h"

namespace remora::recovery {

// A chunk costs one request for each survivor, plus its data, which is read once. Blocks.
class ChunkMerger {
 public:
  // Receives ranges that are disjoint and inside the volume. All other bytes are zero.
  using RangeWriter = absl::FunctionRef<absl::Status(uint64_t offset_bytes, std::string_view data)>;

  // Both arguments outlive the merger.
  ChunkMerger(ReplicaReader& reader, const SalvageSurvey& survey)
      : reader_(reader), survey_(survey) {}

  // Skips damaged blocks. Any other error of a survivor fails the call.
  absl::Status copy_chunk(ChunkIndex chunk, RangeWriter write_range);

  // The blocks of the last chunk of which no survivor has a version.
  BlockSet get_unwritten_blocks() const;
  // Blocks whose highest version may be a damaged one. They got an older version, or zeros.
  const BlockSet& get_unreadable_blocks() const { return unreadable_blocks_; }

 private:
  struct BlockState {
    Sequence version;
    bool has_data = false;
  };
  // A survivor's state in the current chunk.
  struct Source {
    SequenceSet coverage;
    BlockSet damaged_blocks;
  };

  absl::Status merge_range(const std::string& host, proto::FillRequest request,
                           BlockSet& damaged_blocks);
  absl::Status merge_slice(const proto::FillResponse& slice, std::string_view data);
  // `data` is empty for zeros. Ignores the blocks outside the current chunk.
  void merge_run(BlockIndex first_block, uint64_t block_count, Sequence version,
                 std::string_view data);
  bool is_superseded(BlockIndex damaged_block, const std::vector<Source>& sources) const;
  absl::Status write_blocks(RangeWriter write_range) const;

  ReplicaReader& reader_;
  const SalvageSurvey& survey_;
  BlockSet unreadable_blocks_;
  // These three describe the current chunk.
  BlockIndex first_block_;
  std::array<BlockState, kBlocksPerChunk> blocks_;
  std::string data_ = std::string(kChunkBytes, '\0');
};

}  // namespace remora::recovery
