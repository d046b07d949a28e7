#include "simulation/cluster/snapshot_guest.h"

namespace remora::sim {

void SnapshotGuest::set_serial(const std::string& serial) {
  snapshot_id_ = std::stoull(serial, nullptr, 16);
  schedule_read();
}

void SnapshotGuest::schedule_read() {
  process_.post(environment_.get_random().draw_log_uniform(1ms, 2s),
                lifetime_.guard([this] { start_read(); }));
}

void SnapshotGuest::start_read() {
  const std::vector<SectorRange> windows = volume_.data.get_windows(device_.get_size_bytes());
  if (windows.empty()) return;
  SectorRange sectors = environment_.get_random().draw_element(windows);
  sectors.begin -= sectors.begin % kSectorsPerBlock;
  const Buffer data(sectors.get_size_bytes());
  device_.read(sectors.get_offset_bytes(), data, lifetime_.guard([=, this](IoError error) {
    ++environment_.counters[error == IoError::kNone ? "snapshot: read of an attachment"
                                                    : "snapshot: failed read of an attachment"];
    // A deleted volume that a recovery has rebuilt may have lost any write.
    if (error == IoError::kNone && !volume_.is_deleted()) {
      volume_.snapshots.check_blocks(snapshot_id_, BlockIndex(sectors.begin / kSectorsPerBlock),
                                     data.bytes());
    }
    if (workload_.is_running) schedule_read();
  }));
}

}  // namespace remora::sim
