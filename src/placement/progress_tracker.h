#pragma once

#include <array>
#include <map>
#include <string>

#include "placement/context.h"
#include "placement/progress_meter.h"
#include "placement/reconciler.h"

namespace remora::placement {

// Describes drains and copies. What remains is derived at each call from the records and reports,
// except that a drain's bytes come from the last sample, which is about a second old at most. A new
// leader rebuilds the rates within seconds.
class ProgressTracker {
 public:
  ProgressTracker(Context context, const Reconciler& reconciler);

  proto::DrainStatus describe_drain(const HostView& host) const;
  // Returns why a volume with a member on the draining `host` waits, or an empty string.
  std::string get_drain_wait_reason(const proto::VolumeRecord& record, const HostView& host) const;
  // Counts the members that records list on `host`, and the replicas that it has yet to delete.
  size_t count_replicas(const HostView& host) const;
  // Adds one entry for each purpose to `status.copies`.
  void describe_copies(proto::ClusterStatus& status) const;

 private:
  struct CopySet {
    RemainingBytes remaining;
    int running_count = 0;
    int waiting_count = 0;
  };
  template <class Value>
  using ByPurpose = std::array<Value, proto::CopyPurpose_ARRAYSIZE>;

  void take_samples();
  // Lists the volumes with a member on `host`, and computes the bytes of those not in `known`.
  RemainingBytes measure_drain(const HostView& host, const RemainingBytes& known) const;
  ByPurpose<CopySet> measure_copies() const;

  Context context_;
  const Reconciler& reconciler_;
  std::map<std::string, ProgressMeter> drain_meters_;
  ByPurpose<ProgressMeter> copy_meters_;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace remora::placement
