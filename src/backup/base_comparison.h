#pragma once

#include <absl/container/btree_map.h>

#include "backup/image_reader.h"
#include "proto/peer.pb.h"

namespace remora::backup {

// An incremental export omits the blocks whose version is at most the base's sequence. This checks
// that the base has the volume's content in each of them, which does not hold if the cluster has
// been rolled back and has reused sequences.
class BaseComparison {
 public:
  // `base` outlives the comparison, which ends at `end_block`. So does `parent`, which is null
  // unless the volume is a clone.
  BaseComparison(const ImageReader& base, Sequence base_sequence, BlockIndex end_block,
                 const ImageReader* parent = nullptr)
      : base_(base), parent_(parent), base_sequence_(base_sequence), end_block_(end_block) {}

  // `slice` lists all versions, from `first_block`. The slices of a chunk arrive in order.
  absl::Status add_slice(BlockIndex first_block, const proto::FillResponse& slice);
  std::optional<BlockIndex> get_differing_block() const { return differing_block_; }

 private:
  absl::Status compare_range(BlockIndex begin, BlockIndex end);

  const ImageReader& base_;
  const ImageReader* parent_;
  const Sequence base_sequence_;
  const BlockIndex end_block_;
  // These two hold a chunk's slices until its last one, so that its tables are read once.
  BlockSet unchanged_blocks_;
  absl::btree_map<BlockIndex, uint32_t> checksums_;  // Of those that are not zero.
  std::optional<BlockIndex> differing_block_;
};

}  // namespace remora::backup
