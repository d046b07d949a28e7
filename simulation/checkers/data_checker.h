#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "io/block_device.h"
#include "simulation/checkers/environment.h"
#include "simulation/checkers/guest_request.h"

namespace remora::sim {

// Checks that every sector of one volume is linearizable across all attachments. Guests write data
// only inside a few small windows, at the ends of the volume and across its chunk boundaries, so
// that requests overlap often.
class DataChecker {
 public:
  DataChecker(Environment& environment, std::string volume_name, uint64_t size_bytes);

  // Replaces all windows, before the first request. `content` has the nonzero sectors.
  void inherit_sectors(std::vector<SectorRange> windows,
                       const std::map<uint64_t, WriteId>& content);
  // A rollback to `content`, which has the nonzero sectors, has finished.
  void roll_back_sectors(const std::map<uint64_t, WriteId>& content);
  // Adds windows above the previous size.
  void grow(uint64_t size_bytes);
  // Returns the windows that end at or below `size_bytes`.
  std::vector<SectorRange> get_windows(uint64_t size_bytes = kMaxVolumeBytes) const;

  // Each started request gets exactly one of the four calls that follow.
  GuestRequest start_request(RequestKind kind, SectorRange sectors);
  void complete_write(const GuestRequest& request);
  void complete_read(const GuestRequest& request, Bytes data);
  void complete_extents(const GuestRequest& request, std::span<const AllocationExtent> extents);
  // The request failed, or its connection closed. Such a write may still take effect, but only
  // before the next request that starts and succeeds.
  void abandon_request(const GuestRequest& request);

 private:
  struct AbandonedWrite {
    GuestRequest request;
    Tick time = 0;
  };

  template <class Function>
  void visit_sectors(SectorRange sectors, Function visit);
  Tick finish_request(const GuestRequest& request);
  void end_write(const GuestRequest& request, bool is_acknowledged, Tick now);
  void check_value(const GuestRequest& request, uint64_t sector_index, SectorHistory& history,
                   WriteId value, Tick now);

  Environment& environment_;
  std::string volume_name_;
  std::vector<SectorRange> windows_;
  std::vector<std::vector<SectorHistory>> histories_;  // By window, then by sector.
  std::set<Tick> pending_read_starts_;
  std::vector<AbandonedWrite> abandoned_writes_;
};

}  // namespace remora::sim
