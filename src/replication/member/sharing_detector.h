#pragma once

#include "base/types.h"
#include "io/event_loop.h"

namespace remora {

// Tells a store's replicas whether another one has recently served a guest.
class SharingDetector {
 public:
  bool record_request(ReplicaId id, Instant now) {
    if (id != last_id_) {
      other_time_ = last_time_;
      last_id_ = id;
    }
    last_time_ = now;
    return now < other_time_ + 250ms;
  }

 private:
  ReplicaId last_id_;
  Instant last_time_ = Instant::min();
  Instant other_time_ = Instant::min();  // Of the last request of a replica other than `last_id_`.
};

}  // namespace remora
