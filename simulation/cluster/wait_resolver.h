#pragma once

#include <map>

#include "simulation/cluster/operator.h"

namespace remora::sim {

// The operator's part in the waits that docs/guarantees.md lists under "Limits". It decides from
// the injected faults, not from what remora reports, so a volume that waits needlessly fails its
// seed.
class WaitResolver {
 public:
  WaitResolver(Cluster& cluster, Operator& cluster_operator)
      : cluster_(cluster), operator_(cluster_operator) {}

  // Call periodically once the faults have stopped. A recovery of the metadata needs every host
  // that is not lost, so `may_remove_host` is false while one is pending.
  void resolve_waits(bool may_remove_host = true);
  bool is_removing(const Host& host) const { return removed_host_ == &host; }

 private:
  bool is_host_lost(const proto::Member& member) const;
  bool is_store_lost(const proto::Member& member) const;
  bool lacks_seal(const proto::VolumeRecord& record) const;
  bool lacks_witnesses(const proto::VolumeRecord& record) const;
  bool lacks_proof(const proto::VolumeRecord& record) const;
  void resolve_wait(const proto::VolumeRecord& record, bool may_remove_host);
  // Runs `attach --force` for the host that the volume's guest is on.
  void confirm_attachment(const proto::VolumeRecord& record);
  // Runs `host remove` while `host` is down, and later adds it again.
  void remove_host(Host& host);
  void continue_removal();

  Cluster& cluster_;
  Operator& operator_;
  std::map<uint64_t, Duration> wait_start_times_;  // By volume id.
  Host* removed_host_ = nullptr;
  Duration removal_time_{};
};

}  // namespace remora::sim
