#include "metadata/host_stores.h"

#include <algorithm>

namespace remora::metadata {

bool has_store(const proto::HostRecord& host, uint64_t store_id) {
  return std::ranges::count(host.store_ids(), store_id) != 0;
}

}  // namespace remora::metadata
