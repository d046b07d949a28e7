#include "metadata/host_stores.h"

#include <algorithm>

namespace remora::metadata {

bool has_store(const proto::HostRecord& host, uint64_t store_id) {
  return std::ranges::count(host.store_ids(), store_id) != 0;
}

void set_store_reports(proto::HostReport& report, const std::vector<proto::StoreReport>& stores) {
  for (const proto::StoreReport& store : stores) {
    *report.add_stores() = store;
    // Version 0.1.0 reads the last of HostRecord.store_ids.
    if (store.id() == 0) continue;
    // It takes a host with another id for down, and so waits for a missing store.
    report.set_store_id(store.is_missing() ? 0 : store.id());
    report.set_store_failure(store.failure());
    report.set_capacity_bytes(store.capacity_bytes());
    report.set_live_bytes(store.live_bytes());
    report.set_is_copy_blocked(store.is_copy_blocked());
  }
}

void upgrade_host_report(proto::HostReport& report) {
  if (!report.stores().empty() || report.store_id() == 0) return;
  proto::StoreReport& store = *report.add_stores();
  store.set_id(report.store_id());
  store.set_failure(report.store_failure());
  store.set_capacity_bytes(report.capacity_bytes());
  store.set_live_bytes(report.live_bytes());
  store.set_is_copy_blocked(report.is_copy_blocked());
}

}  // namespace remora::metadata
