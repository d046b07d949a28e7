#pragma once

#include <algorithm>

#include "base/types.h"

namespace remora {

// Divides the bytes that several streams transfer in one iteration between those that are active,
// so that a volume's 64 connections delay its neighbours about as much as one does.
class TransferQuota {
 public:
  static constexpr size_t kIterationBytes = 512 * kKiB;

  // Returns the limit for one system call. A stream calls it about once per iteration.
  size_t allocate_bytes(uint64_t iteration_index) {
    if (std::exchange(iteration_index_, iteration_index) != iteration_index) {
      previous_call_count_ = std::exchange(call_count_, 0);
    }
    ++call_count_;
    return std::max(kBlockBytes, kIterationBytes / std::max(call_count_, previous_call_count_));
  }

 private:
  uint64_t iteration_index_ = 0;
  size_t call_count_ = 0;
  size_t previous_call_count_ = 0;  // In the last iteration that had any.
};

struct StreamQuotas {
  TransferQuota input;
  TransferQuota output;
};

}  // namespace remora
