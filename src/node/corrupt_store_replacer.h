#pragma once

#include "node/store_set.h"

namespace remora {

// Formats a store whose map is corrupt, which would otherwise fail again after each restart. Its
// device is sound, and a small cluster has no other for the copies.
//
// Most of its data would be readable after a restart, so it waits until every volume that still
// lists one of its replicas has full members on two other hosts that answer. A corrupt store
// answers nothing from before it asks, so stores cannot be formatted on each other's word.
class CorruptStoreReplacer {
 public:
  CorruptStoreReplacer(HostContext& host, StoreSet& stores);

 private:
  // Checks the first corrupt store above `previous_id`, and then the next.
  void check_next_store(StoreId previous_id);

  HostContext& host_;
  StoreSet& stores_;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace remora
