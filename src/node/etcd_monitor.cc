#include "node/etcd_monitor.h"

#include "base/error.h"
#include "metadata/keys.h"

namespace remora {

const std::string& EtcdMonitor::poll_failure() {
  if (loop_.get_time() < next_probe_time_) return failure_;
  next_probe_time_ = Instant::max();
  store_.read(metadata::kLeaderKey, lifetime_.guard([this](const absl::StatusOr<KeyValue>& result) {
    failure_ = result.ok() ? "" : format_status(result.status());
    next_probe_time_ = loop_.get_time() + (result.ok() ? kProbeInterval : Duration::zero());
  }));
  return failure_;
}

}  // namespace remora
