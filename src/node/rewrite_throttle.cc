#include "node/rewrite_throttle.h"

namespace remora {

void RewriteThrottle::acquire(const Rewrite& rewrite, Rewrite::StartCallback start) {
  const auto purpose = rewrite.is_urgent ? proto::FILL_PURPOSE_REPAIR : proto::FILL_PURPOSE_OTHER;
  throttle_.acquire(rewrite.size_bytes, {purpose}, [=, this, start = std::move(start)]() mutable {
    start(lifetime_.guard([=, this, start_time = throttle_.get_time()] {
      // Each volume has its own members, and so its own lowest latency.
      throttle_.record_slice(std::to_string(rewrite.volume.value()),
                             {.request_time = start_time, .size_bytes = rewrite.size_bytes});
    }));
  });
}

}  // namespace remora
