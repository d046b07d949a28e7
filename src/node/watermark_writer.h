#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/types.h"
#include "io/event_loop.h"
#include "metadata/generation_guard.h"
#include "proto/records.pb.h"

namespace remora {

// Keeps a host's watermark in etcd current, and makes the host's writes that must be ordered with
// it. One transaction covers all stores. Retries for as long as etcd is unavailable.
class WatermarkWriter {
 public:
  // `get_watermark` returns what is durable on the devices now. `on_written` receives the
  // revision of each watermark that etcd has stored.
  WatermarkWriter(EventLoop& loop, metadata::GenerationGuard& key_values, std::string host_name,
                  Callback<proto::HostWatermark()> get_watermark,
                  Callback<void(Revision)> on_written);

  // Reads the previous boot's watermark, which is empty if there is none, and increments its boot
  // count in etcd. A delayed write of an earlier boot then fails. Precedes every other call.
  void count_boot(ResultCallback<metadata::Versioned<proto::HostWatermark>> done);
  // `done` runs when a watermark that was taken after this call is in etcd. Completions are in
  // order. From the first call on, the watermark is also written periodically.
  void write_watermark(Callback<void()> done);
  void write_host_record(proto::HostRecord record, Callback<void()> done);
  // Deletes the tombstone of a durably deleted replica, in one transaction with the watermark: a
  // rollback that brings the replica back is then detected, or finds the tombstone.
  void delete_tombstone(ReplicaId id);
  Revision get_revision() const { return revision_; }

 private:
  // What one transaction completes if it is applied.
  struct Write {
    std::string value;
    size_t waiter_count = 0;
    std::vector<ReplicaId> tombstones;
  };

  void read_watermark();
  void fence_watermark(const KeyValue& entry);
  void schedule_write();
  void start_write();
  void finish_write(const Write& write, const absl::StatusOr<TransactionResult>& result);

  metadata::GenerationGuard& key_values_;
  const std::string host_name_;
  const std::string key_;
  Callback<proto::HostWatermark()> get_watermark_;
  Callback<void(Revision)> on_written_;
  ResultCallback<metadata::Versioned<proto::HostWatermark>> on_counted_;
  Revision revision_ = 0;
  std::string written_value_;
  std::optional<proto::HostRecord> unwritten_record_;
  std::vector<Callback<void()>> waiters_;
  std::set<ReplicaId> obsolete_tombstones_;
  bool is_writing_ = false;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace remora
