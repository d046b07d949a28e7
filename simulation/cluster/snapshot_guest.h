#pragma once

#include "simulation/cluster/guest.h"

namespace remora::sim {

// The client of a `snapshot attach`. It reads random windows for as long as its export exists, and
// reports the data to the volume's SnapshotChecker.
class SnapshotGuest final : public Export {
 public:
  SnapshotGuest(Environment& environment, Process& process, const Workload& workload,
                MonitoredVolume& volume, BlockDevice& device)
      : environment_(environment),
        process_(process),
        workload_(workload),
        volume_(volume),
        device_(device) {}

  ExportAddresses get_addresses() const override { return {.nbd_uri = "snapshot"}; }
  size_t get_connection_count() const override { return 1; }
  // `serial` is the snapshot's id. Starts the reads.
  void set_serial(const std::string& serial) override;

 private:
  void schedule_read();
  void start_read();

  Environment& environment_;
  Process& process_;
  const Workload& workload_;
  MonitoredVolume& volume_;
  BlockDevice& device_;
  uint64_t snapshot_id_ = 0;
  Lifetime lifetime_;
};

}  // namespace remora::sim
