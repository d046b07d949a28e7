#pragma once

#include <span>
#include <vector>

#include "proto/records.pb.h"
#include "store/contract/store.h"

namespace remora {

// Decides whether a store still has everything that it acknowledged in its previous boot. The
// periodic watermark cannot prove that, because it lags. Either of these can:
//
// - a final watermark in etcd, which a clean shutdown takes after the store's last reply;
// - the watermark that the daemon updates before each reply, in memory that outlives the process.
//
// A power loss leaves neither. model/restart.pml specifies the rules. Performs no I/O.
class RestartEvidence {
 public:
  RestartEvidence() = default;
  // Both arguments are what the previous daemon left, and are copied.
  RestartEvidence(const proto::HostWatermark& recorded, std::span<const StoreWatermark> in_memory)
      : recorded_(recorded.stores().begin(), recorded.stores().end()),
        in_memory_(in_memory.begin(), in_memory.end()) {}

  // Returns the store's new proto::StoreWatermark::intact_since_boot_count, and discards its
  // evidence. `opened` is its watermark before it counted the boot `boot_count`.
  uint64_t take_intact_since(const StoreWatermark& opened, uint64_t boot_count);

 private:
  std::vector<proto::StoreWatermark> recorded_;
  std::vector<StoreWatermark> in_memory_;
};

}  // namespace remora
