#pragma once

#include <span>
#include <vector>

#include "proto/records.pb.h"
#include "store/contract/store.h"

namespace remora {

// A store that has one of the two boot counts and has reached the log position has lost nothing
// that it acknowledged since `intact_since_boot_count`. The layout is shared between releases.
struct RestartProof {
  StoreWatermark watermark;
  uint64_t next_boot_count = 0;
  uint64_t intact_since_boot_count = 0;  // Zero if the element is unused.
};

// Decides whether a store still has everything that it acknowledged in its previous boot. The
// periodic watermark cannot prove that, because it lags. Either of these can:
//
// - a final watermark in etcd, which a clean shutdown takes after the store's last reply;
// - the watermark that the daemon updates before each reply, in memory that outlives the process.
//
// A boot replaces both and the store's boot count, in separate steps. So that the daemon may crash
// between them, it keeps a RestartProof in such memory from its start until the store serves.
// A power loss leaves none of the three. model/restart.pml specifies the rules. Performs no I/O.
class RestartEvidence {
 public:
  // `shared_proofs` is what the previous daemon left, and outlives this object. Proofs that exceed
  // its size end with the process.
  explicit RestartEvidence(std::span<RestartProof> shared_proofs = {})
      : shared_proofs_(shared_proofs), proofs_(shared_proofs.begin(), shared_proofs.end()) {}

  // Precedes the other calls, and any change of the arguments, which the previous daemon left.
  void collect_proofs(const proto::HostWatermark& recorded,
                      std::span<const StoreWatermark> in_memory);
  // Precedes the write of `boot_count` to a store that had the watermark `opened` when it opened.
  void begin_boot(const StoreWatermark& opened, uint64_t boot_count);
  // Follows that write, and returns the new proto::StoreWatermark::intact_since_boot_count.
  uint64_t get_intact_since(const StoreWatermark& counted) const;
  // Precedes the store's first reply.
  void discard_proof(StoreId store_id);

 private:
  size_t find_proof(StoreId store_id) const;  // Returns proofs_.size() if there is none.
  void write_proof(size_t index, const RestartProof& proof);

  std::span<RestartProof> shared_proofs_;
  std::vector<RestartProof> proofs_;
};

}  // namespace remora
