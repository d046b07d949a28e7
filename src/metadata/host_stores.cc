#include "metadata/host_stores.h"

#include <algorithm>

namespace remora::metadata {

bool has_store(const proto::HostRecord& host, uint64_t store_id) {
  return std::ranges::count(host.store_ids(), store_id) != 0;
}

bool has_lost_store(const proto::HostRecord& host, const proto::Member& member) {
  return host.boot_count() > member.boot_count() && !has_store(host, member.store_id());
}

}  // namespace remora::metadata
