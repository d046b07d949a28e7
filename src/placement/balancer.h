#pragma once

#include <vector>

#include "placement/context.h"
#include "placement/reconciler.h"

namespace remora::placement {

// Proposes moves of far copies, until each host's usage (bytes per capacity) is within a band
// around the mean, and no store is above the admission limit.
//
// A move brings its source or its target closer to the band, and takes neither out of it. So the
// moves end, and a cluster in which nothing changes copies nothing.
class Balancer {
 public:
  // Hosts that a drain has emptied are about to receive the next drain's copies, so no move starts
  // until `quiet_period` after the last drain copy, or after the reconciler's start.
  Balancer(Context context, Reconciler& reconciler, Duration quiet_period);

 private:
  struct Candidate {
    VolumeId volume;
    const proto::VolumeRecord* record;
    ReplicaId replica;
    uint64_t bytes;
    const StoreView* store;
  };

  void start_round();
  void finish_round();
  bool has_copy(proto::CopyPurpose purpose) const;
  std::vector<const HostView*> list_sources();
  void move_copy_from(const HostView& source);
  // Adds the bytes of the replicas that `source` is about to lose to `leaving_bytes`.
  std::vector<Candidate> list_candidates(const HostView& source, uint64_t& leaving_bytes) const;
  bool start_move(const Candidate& candidate, bool needs_underfull_target);

  Context context_;
  Reconciler& reconciler_;
  Duration quiet_period_;
  Instant last_drain_time_;
  Instant next_search_time_ = Instant::min();
  // These four describe the running round.
  double mean_usage_ = 0;
  double min_usage_ = 0;
  double max_usage_ = 0;
  std::vector<const HostView*> targets_;  // By ascending usage.
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace remora::placement
