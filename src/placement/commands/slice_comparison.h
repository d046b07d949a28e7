// Compares what several members store in one range of blocks. Performs no I/O.
#pragma once

#include <absl/status/statusor.h>

#include <span>
#include <string>
#include <vector>

#include "base/interval_set.h"
#include "proto/peer.pb.h"

namespace remora::placement {

// One member's answer to a fill request.
struct Slice {
  // Consecutive blocks with the same state. A block with data has its own extent.
  struct Extent {
    BlockIndex end_block;
    Sequence version;  // Zero if the blocks were never written.
    bool has_data = false;
    uint32_t checksum = 0;
  };

  std::string host;
  SequenceSet coverage;
  std::vector<Extent> extents;  // Ascending and contiguous from the first requested block.

  BlockIndex get_end_block() const { return extents.back().end_block; }
};

// Fails unless `response` describes a non-empty prefix of [first_block, end_block).
absl::StatusOr<Slice> decode_slice(std::string host, const proto::FillResponse& response,
                                   BlockIndex first_block, BlockIndex end_block);

struct Comparison {
  uint64_t data_block_count = 0;  // Blocks for which any member stores data.
  std::vector<std::string> problems;
};

// Every slice must include [first_block, end_block). The slices were read at different times, so
// versions may differ. It is a problem if equal versions have different contents, or if a member
// lacks a version that its coverage includes.
Comparison compare_slices(std::span<const Slice* const> slices, BlockIndex first_block,
                          BlockIndex end_block);

}  // namespace remora::placement
