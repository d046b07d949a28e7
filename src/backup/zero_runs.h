#pragma once

#include "base/bytes.h"
#include "base/status_macros.h"
#include "base/types.h"

namespace remora::backup {

inline bool starts_with_zero_block(Bytes data) {
  return data[0] == std::byte{} && std::memcmp(data.data(), &data[1], kBlockBytes - 1) == 0;
}

// Calls visit(first_block, data, is_zero) for each maximal run of zero or nonzero blocks in `data`.
template <class Visitor>
absl::Status split_zero_runs(BlockIndex first_block, Bytes data, Visitor visit) {
  while (!data.empty()) {
    const bool is_zero = starts_with_zero_block(data);
    size_t size_bytes = kBlockBytes;
    while (size_bytes < data.size() &&
           starts_with_zero_block(data.subspan(size_bytes)) == is_zero) {
      size_bytes += kBlockBytes;
    }
    REMORA_RETURN_IF_ERROR(visit(first_block, data.first(size_bytes), is_zero));
    first_block = first_block + size_bytes / kBlockBytes;
    data = data.subspan(size_bytes);
  }
  return absl::OkStatus();
}

}  // namespace remora::backup
