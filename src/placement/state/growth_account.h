// The space that running flattens, imports, restores and rollbacks have reserved in the stores of
// their volumes' copies. Performs no I/O.
#pragma once

#include <map>
#include <memory>

#include "placement/state/host_view.h"
#include "proto/records.pb.h"

namespace remora::placement {

class HostTable;

// Returns the record's `reserved_copy_bytes`, or zero if the work that they were for is not
// running.
uint64_t get_reserved_copy_bytes(const proto::VolumeRecord& record);

class GrowthAccount {
 public:
  // Counts a reservation until it is destroyed. The catalog must have the new record by then.
  using Hold = std::shared_ptr<const void>;
  using StoreBytes = std::map<StoreId, uint64_t>;

  // As HostTable::count_members().
  void count_record(const proto::VolumeRecord& record, int sign);
  Hold hold_growth(const proto::VolumeRecord& record, uint64_t copy_bytes);
  // Returns the reserved bytes that the stores have not reported as live yet.
  StoreBytes compute_pending_bytes(const HostTable& hosts, VolumeId excluded_volume = {}) const;

 private:
  struct Growth {
    VolumeId volume;
    uint64_t copy_bytes = 0;
    google::protobuf::RepeatedPtrField<proto::Member> members;
  };

  std::multimap<VolumeId, Hold> recorded_holds_;
  std::vector<std::weak_ptr<const Growth>> growths_;
};

}  // namespace remora::placement
