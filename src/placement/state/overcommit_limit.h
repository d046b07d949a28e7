// Bounds the space that volumes and snapshots may take once they are fully written, relative to
// the cluster's capacity. Performs no I/O.
#pragma once

#include <memory>
#include <optional>

#include "placement/state/host_monitor.h"
#include "placement/state/volume_catalog.h"

namespace remora::placement {

// Returns the data of which three copies fit in distinct domains of these capacities.
uint64_t compute_replicated_bytes(std::vector<uint64_t> domain_bytes);

class OvercommitLimit {
 public:
  // Counts a command's growth until it is destroyed. The catalog must have the new record by then.
  using Hold = std::shared_ptr<const void>;

  // An empty `max_ratio` is unlimited. The references outlive this object.
  OvercommitLimit(const HostTable& hosts, const HostMonitor& monitor, const VolumeCatalog& catalog,
                  std::optional<double> max_ratio)
      : hosts_(hosts), monitor_(monitor), catalog_(catalog), max_ratio_(max_ratio) {}

  std::optional<double> get_max_ratio() const { return max_ratio_; }
  // Returns zero while no store has reported its capacity.
  double compute_ratio() const;

  // Fails with kResourceExhausted if `next`, a new or changed record, needs more space than the
  // current one and exceeds the limit.
  absl::StatusOr<Hold> reserve_growth(const proto::VolumeRecord& next);

 private:
  struct Capacity {
    uint64_t total_bytes = 0;   // For one copy of all volumes.
    uint64_t volume_bytes = 0;  // For one copy of one volume, which lives in one store.
  };
  struct Growth {
    VolumeId volume;
    uint64_t reserved_bytes = 0;
  };

  Capacity compute_capacity() const;
  uint64_t get_recorded_bytes(VolumeId volume) const;

  const HostTable& hosts_;
  const HostMonitor& monitor_;
  const VolumeCatalog& catalog_;
  const std::optional<double> max_ratio_;
  std::vector<std::weak_ptr<const Growth>> growths_;
};

}  // namespace remora::placement
