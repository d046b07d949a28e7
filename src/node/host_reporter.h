#pragma once

#include "metadata/report_history.h"
#include "node/etcd_monitor.h"
#include "node/store_set.h"
#include "node/worker_set.h"

namespace remora {

// Joins what a host's threads know into its report for the placement service, and its statistics.
// Thread ownership: the control thread.
class HostReporter {
 public:
  // Answers kGetHostReport, kLimitStoreCopies and the monitoring methods on `server`. The arguments
  // outlive this object.
  HostReporter(const HostContext& host, const StoreSet& stores, WorkerSet& workers,
               rpc::Server& server, const std::function<std::string()>& poll_core_wait);

  // Fails if a thread does not answer, because the counters would then seem to have been reset.
  void collect_statistics(ResultCallback<proto::HostStatistics> done);

 private:
  void send_report(uint64_t known_version, rpc::Responder responder);
  proto::HostReport join_reports(std::vector<std::optional<proto::HostReport>> parts);
  void send_volume_loads(Duration interval, rpc::Responder responder);
  void send_activity(const std::string& volume_name, rpc::Responder responder);
  void limit_copies(const proto::StoreCopyLimits& limits, rpc::Responder responder);

  const HostContext& host_;
  const Instant start_time_ = host_.loop.get_time();
  const StoreSet& stores_;
  WorkerSet& workers_;
  const std::function<std::string()>& poll_core_wait_;
  std::vector<proto::HostReport> last_parts_;  // By worker.
  metadata::ReportHistory history_{host_.loop.draw_random()};
  EtcdMonitor etcd_monitor_{host_.loop, host_.key_values};
  Lifetime lifetime_;
};

}  // namespace remora
