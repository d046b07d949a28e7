// Finds the members that the volume records place on one host.
#pragma once

#include <string>
#include <vector>

#include "io/key_value_store.h"
#include "store/contract/store.h"

namespace remora {

// Bounds the memory of a scan, and its work in one iteration of the event loop.
inline constexpr size_t kScanPageRecordCount = 128;

// Has only a volume id if a recovery could not rule out a member in any store of the host.
struct ListedMember {
  StoreId store_id;
  ReplicaInfo replica;  // Without its chunk count.
};

// Reads every record, one page at a time. The result includes each member that is listed throughout
// the scan. Ends silently with `lifetime`, which `key_values` outlives.
void scan_members(KeyValueStore& key_values, const Lifetime& lifetime, std::string host_name,
                  ResultCallback<std::vector<ListedMember>> done);

}  // namespace remora
