#include "etcd/history_compactor.h"

#include <spdlog/spdlog.h>

#include "etcd_api/rpc.grpc.pb.h"

namespace remora {

void HistoryCompactor::count_changes(const WatchUpdate& update) {
  if (update.is_snapshot) return;
  for (const KeyValue& change : update.changes) {
    unscheduled_bytes_ += change.key.size() + change.value.size();
    if (unscheduled_bytes_ < kIntervalBytes || change.revision == 0) continue;
    unscheduled_bytes_ = 0;
    loop_.start_timer(
        loop_.get_time() + kRetention,
        lifetime_.guard([this, revision = change.revision] { compact_history(revision); }));
  }
}

// The next compaction includes one that fails. kOutOfRange means that another has preceded it.
void HistoryCompactor::compact_history(Revision revision) {
  etcdserverpb::CompactionRequest request;
  request.set_revision(revision);
  client_.call(&etcdserverpb::KV::Stub::PrepareAsyncCompact, request,
               [revision](const auto& response) {
                 if (response.ok() || absl::IsOutOfRange(response.status())) return;
                 spdlog::info("etcd has not compacted its history to revision {}: {}", revision,
                              response.status().ToString());
               });
}

}  // namespace remora
