#pragma once

#include <deque>

#include "etcd/etcd_client.h"
#include "io/key_value_store.h"

namespace remora {

// Finds out whether etcd was restored from a snapshot, which keys and revisions cannot show to a
// client that knows nothing newer.
//
// Each revision takes an entry of etcd's Raft log, and a restore keeps the revision but starts a
// new log. metadata::kRaftIndexKey holds a log index from before its own revision, so after a
// restore the log has grown less than the revision since that key. The detector creates the key if
// it is absent. It finds nothing if etcd denies the Status call.
class RestoreDetector {
 public:
  RestoreDetector(EventLoop& loop, EtcdClient& client) : loop_(loop), client_(client) {}

  // Call when a request is sent, so that the check overlaps it.
  void start_check_if_due();
  // Call when a reply has arrived. `done` may run at once, and receives true after a restore.
  void check_reply(ResultCallback<bool> done);

 private:
  struct Check;
  struct Waiter {
    Instant reply_time;
    ResultCallback<bool> done;
  };

  void evaluate_check(const Check& check);
  void write_baseline(uint64_t raft_index);
  void finish_check(Instant start_time, const absl::StatusOr<bool>& result);

  EventLoop& loop_;
  EtcdClient& client_;
  Instant pending_expiry_time_ = Instant::min();  // Of the newest check, while it runs.
  Instant expiry_time_ = Instant::min();          // Of the last check that found no restore.
  std::deque<Waiter> waiters_;
  Lifetime lifetime_;
};

}  // namespace remora
