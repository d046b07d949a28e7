#pragma once

#include "placement/planning/volume_layout.h"

namespace remora::placement {

// Chooses the hosts of one volume's internal attachments, deputies included. A host that answers
// the placement service may reach neither etcd nor its peers, so successive attempts use each
// member's host in turn. Performs no I/O.
class InternalOwnerTracker {
 public:
  // Doubles with each replacement, because the cause may affect every host.
  static constexpr Duration kMinBlockedTimeout = 15s;

  // Counts an attempt for the result. Returns null if only the current owner's host is a candidate.
  const HostView* choose_next_host(const proto::VolumeRecord& record, const HostTable& hosts);
  // Returns when the internal owner must be replaced, or nothing while it can make progress. A time
  // that has passed is returned once.
  std::optional<Instant> update_deadline(const VolumeLayout& layout, bool has_failing_calls,
                                         Instant now);

 private:
  AttemptCounts attempt_counts_;
  uint64_t owner_id_ = 0;  // The attachment to which `deadline_` applies.
  std::optional<Instant> deadline_;
  Duration blocked_timeout_ = kMinBlockedTimeout;
};

}  // namespace remora::placement
