#pragma once

#include <optional>

#include "store/contract/store.h"

namespace remora {

// Decides whether a promoted replica takes further data. Overwrites need no space after the next
// checkpoint, so a nearly full store stops only the replicas that have grown since it became so.
// Together, the allowances take a third of the store's margin; appends in flight take the rest.
class SpaceAllowance {
 public:
  // Call whenever `replica_bytes`, from Replica::estimate_live_bytes(), may have grown.
  bool is_exceeded(const StoreUsage& usage, uint64_t replica_bytes) {
    if (!usage.is_nearly_full()) {
      max_bytes_.reset();
      return false;
    }
    // An overwrite needs a new segment too.
    if (usage.is_file_system_full || usage.append_window_bytes == 0) return true;
    if (!max_bytes_) max_bytes_ = replica_bytes + (usage.append_window_bytes / 2);
    return replica_bytes >= *max_bytes_;
  }

 private:
  std::optional<uint64_t> max_bytes_;
};

}  // namespace remora
