#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include "base/bytes.h"
#include "base/interval_set.h"

namespace remora::backup {

// The content of an earlier export.
class ImageReader {
 public:
  // `data` is a whole number of blocks. An error ends the read.
  using BlockVisitor = absl::FunctionRef<absl::Status(BlockIndex first_block, Bytes data)>;

  virtual ~ImageReader() = default;
  // Visits each of `blocks` that has a nonzero byte, once and in any order.
  virtual absl::Status read_blocks(const BlockSet& blocks, BlockVisitor visit) const = 0;
};

}  // namespace remora::backup
