#pragma once

#include "etcd/etcd_client.h"
#include "io/key_value_store.h"

namespace remora {

// Bounds the bytes of etcd's history, which etcd's own compaction bounds only by age or by the
// number of revisions. At most kIntervalBytes of the observed changes outlast kRetention.
// Several processes may do this at once. See journal/etcd-history.md.
class HistoryCompactor {
 public:
  static constexpr size_t kIntervalBytes = size_t{64} << 20U;
  // A paged read must finish within it, and EtcdWatch detects only a suspension of over 40 s.
  static constexpr Duration kRetention = 60s;

  HistoryCompactor(EventLoop& loop, EtcdClient& client) : loop_(loop), client_(client) {}

  void count_changes(const WatchUpdate& update);

 private:
  void compact_history(Revision revision);

  EventLoop& loop_;
  EtcdClient& client_;
  size_t unscheduled_bytes_ = 0;  // Of the changes after the last scheduled compaction's revision.
  Lifetime lifetime_;
};

}  // namespace remora
