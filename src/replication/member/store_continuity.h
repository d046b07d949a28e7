#pragma once

#include "store/contract/store.h"

namespace remora {

// What connects a store's replies in this boot to its previous and next ones. See
// node/restart_evidence.h.
struct StoreContinuity {
  // The store has lost nothing that it acknowledged in this boot or a later one.
  uint64_t intact_since_boot_count = UINT64_MAX;
  // Null, or memory that outlives the process. Only the store's thread writes it.
  StoreWatermark* acknowledged_watermark = nullptr;
};

}  // namespace remora
