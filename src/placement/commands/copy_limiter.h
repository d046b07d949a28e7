#pragma once

#include "placement/commands/command_limits.h"
#include "placement/control/reconciler.h"

namespace remora::placement {

// `remora copies`: keeps the operator's CopyLimits in etcd, and periodically sends each host its
// share of them.
class CopyLimiter {
 public:
  // A lower rate would in effect stop repairs.
  static constexpr uint64_t kMinBytesPerSecond = kMiB;

  // Sends nothing until `reconciler` has started.
  CopyLimiter(Context context, Reconciler& reconciler);

  // Passes the resulting limits to `done`, which may run inside the call.
  void limit_copies(const proto::CopyLimits& request, const CommandLimits& limits,
                    ResultCallback<proto::CopyLimits> done);

 private:
  void apply_limits(const proto::CopyLimits& limits);
  void schedule_round(Duration delay);
  void run_round();

  Context context_;
  Reconciler& reconciler_;
  bool is_leading_ = false;
  std::map<std::string, size_t> receiving_store_counts_;  // By host, from its last reply.
  Timer round_timer_;
  Lifetime round_lifetime_;
  Lifetime lifetime_;
  metadata::RecordCache<proto::CopyLimits> cache_;
};

}  // namespace remora::placement
