#pragma once

#include <vector>

#include "placement/control/context.h"
#include "placement/control/growth_forecast.h"
#include "placement/control/reconciler.h"

namespace remora::placement {

// Proposes moves of far copies, until each host's usage (bytes per capacity) is within a band
// around the mean, and no store is above the admission limit.
//
// A move brings its source or its target closer to the band, and takes neither out of it. So the
// moves end, and a cluster in which nothing changes copies nothing.
//
// Thin volumes grow, so a store above the admission limit is relieved at once and regardless of the
// band. Once it is nearly full, even a guest's local copy may leave it. Relief starts earlier if
// the store's growth would pass that limit soon, with targets for which that is not so.
//
// A store is overcommitted if it could not hold its copies fully written. Unless the whole cluster
// is, far copies leave such a store, and no move for the band overcommits its target.
//
// A far copy leaves a store that stays hot, if its target then has clearly fewer requests than the
// source had. No move for the band makes a store hot, so none undoes that.
//
// If no store admits a repair's or a drain's copy, smaller copies leave one store until it does.
class Balancer {
 public:
  // Hosts that a drain has emptied are about to receive the next drain's copies, so no move for the
  // band starts until `quiet_period` after the last drain copy, or after the reconciler's start.
  Balancer(Context context, Reconciler& reconciler, Duration quiet_period);

 private:
  struct Candidate {
    VolumeId volume;
    const proto::VolumeRecord* record;
    ReplicaId replica;
    uint64_t bytes;       // On the source.
    uint64_t copy_bytes;  // On a target.
    const StoreView* store;
    bool is_local;
    bool has_sibling;       // The source holds a copy of another volume of the same VM.
    uint64_t request_rate;  // On the source.
  };

  // A search that found no move. It is repeated after a delay, or once the store has grown.
  struct FailedRelief {
    Instant retry_time;
    uint64_t retry_live_bytes = 0;
  };

  void update_mean_usage();
  void start_round();
  void relieve_store(const HostView& source, const StoreView& store);
  bool must_reduce_provisioning(const HostView& host, const StoreView& store) const;
  bool reduce_provisioning(const HostView& source, const StoreView& store);
  bool will_be_overfull(const HostView& host, const StoreView& store, uint64_t added_bytes = 0,
                        uint64_t leaving_bytes = 0) const;
  bool evict_copy(const HostView& source, const StoreView& store);
  bool stays_hot(const StoreView& store) const;
  bool move_busy_copy(const HostView& source, const StoreView& store);
  void serve_space_requests();
  void start_evictions(VolumeId volume);
  void balance_hosts();
  void finish_round();
  Candidate make_candidate(const VolumeLayout& layout, const MemberView& member) const;
  bool has_copy(proto::CopyPurpose purpose) const;
  std::vector<const HostView*> list_sources();
  void move_copy_from(const HostView& source);
  // Adds the bytes of the replicas that `source` is about to lose to `leaving_bytes`.
  std::vector<Candidate> list_candidates(const HostView& source, uint64_t& leaving_bytes) const;
  // Moves the copy to the first of `targets_` that satisfies `predicate` and can take it.
  bool start_move(const Candidate& candidate, bool may_overcommit, HostPredicate predicate);

  Context context_;
  Reconciler& reconciler_;
  Duration quiet_period_;
  Instant last_drain_time_;
  Instant next_search_time_ = Instant::min();
  // These five describe the running round.
  double mean_usage_ = 0;
  double min_usage_ = 0;
  double max_usage_ = 0;
  std::vector<const HostView*> targets_;  // By ascending usage.
  bool is_cluster_overcommitted_ = false;
  bool is_evicting_ = false;  // In the running round.
  std::map<VolumeId, Instant> eviction_retry_times_;
  std::map<StoreId, FailedRelief> failed_reliefs_;
  double reference_usage_ = 1;  // The lowest mean since it last counted as a rise.
  Instant filling_end_time_ = Instant::min();
  GrowthForecast forecast_;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace remora::placement
