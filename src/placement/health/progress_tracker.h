#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "placement/control/context.h"
#include "placement/control/reconciler.h"
#include "placement/health/progress_meter.h"

namespace remora::placement {

// Describes drains and copies. What remains is derived at each call from the records and reports,
// except that a drain's bytes come from its last sample. Each drain is sampled once a second, or
// less often if there are more than 12. A new leader rebuilds the rates within seconds.
class ProgressTracker {
 public:
  ProgressTracker(Context context, const Reconciler& reconciler);

  proto::DrainStatus describe_drain(const HostView& host) const;
  // Returns describe_drain() as of the last sample, if there is one. That visits no volume.
  proto::DrainStatus describe_sampled_drain(const HostView& host) const;
  // Returns why a volume on the draining `host` waits, or an empty string.
  std::string get_drain_wait_reason(const proto::VolumeRecord& record, const HostView& host) const;
  // Counts the members that records list on `host`, and the replicas that it has yet to delete.
  size_t count_replicas(const HostView& host) const;
  bool is_drained(const HostView& host) const;
  // Adds one entry for each purpose to `status.copies`.
  void describe_copies(proto::ClusterStatus& status) const;

 private:
  struct CopySet {
    RemainingCopies remaining;
    int running_count = 0;
    int waiting_count = 0;
  };
  struct Drain {
    ProgressMeter meter;
    proto::DrainStatus sampled_status;
  };
  template <class Value>
  using ByPurpose = std::array<Value, proto::CopyPurpose_ARRAYSIZE>;

  bool is_copy_finished(VolumeId volume, const RemainingCopy& copy) const;
  void take_samples();
  void sample_next_drain();
  proto::DrainStatus make_drain_status(const HostView& host, const ProgressMeter& meter,
                                       const RemainingCopies& remaining) const;
  // Lists the volumes on `host`, and computes the bytes of those not in `known`.
  RemainingCopies measure_drain(const HostView& host, const RemainingCopies& known) const;
  ByPurpose<CopySet> measure_copies() const;

  Context context_;
  const Reconciler& reconciler_;
  std::map<std::string, Drain> drains_;
  std::vector<const HostView*> unsampled_hosts_;  // The rest of the current round.
  ByPurpose<ProgressMeter> copy_meters_;
  Timer sample_timer_;
  Timer drain_timer_;
};

}  // namespace remora::placement
