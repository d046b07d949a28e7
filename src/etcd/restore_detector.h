#pragma once

#include <deque>

#include "etcd/etcd_client.h"
#include "io/key_value_store.h"

namespace remora {

// Freezes the metadata of an etcd that was restored from a snapshot, which keys and revisions
// cannot show to a client that knows nothing newer.
//
// Each revision takes an entry of etcd's Raft log, and a restore keeps the revision but starts a
// new log. The baseline, metadata::kRaftIndexKey, holds a log index from before its own revision,
// so after a restore the log has grown less than the revision since that key. Without the key, the
// baseline is index zero at the last recovery or the first host's registration. The detector finds
// nothing if etcd denies the Status call, and logs that once.
class RestoreDetector {
 public:
  RestoreDetector(EventLoop& loop, EtcdClient& client, bool writes_baseline = true)
      : loop_(loop), client_(client), writes_baseline_(writes_baseline) {}

  // Call before a write is sent. `done` may run at once. After a restore, it succeeds only once the
  // generation key has changed.
  void check_write(StatusCallback done);
  // Call when a request is sent, so that the check overlaps it.
  void prepare_reply_check();
  // Call when a reply has arrived. `done` may run at once, and receives true after a restore.
  void check_reply(ResultCallback<bool> done);

 private:
  struct Check;
  struct Waiter {
    Instant reply_time;
    ResultCallback<bool> done;
  };

  void start_check_if_due();
  void detect_pause(Instant now);
  void evaluate_check(const Check& check);
  void swap_value(const KeyValue& expected, const std::string& value, StatusCallback done);
  void finish_check(const Check& check, const absl::StatusOr<bool>& result);

  EventLoop& loop_;
  EtcdClient& client_;
  const bool writes_baseline_;
  Instant pending_start_time_ = Instant::min();   // Of the newest check.
  Instant pending_expiry_time_ = Instant::min();  // Until then, no other check overlaps that one.
  Instant expiry_time_ = Instant::min();          // Of the last check that found no restore.
  Instant write_expiry_time_ = Instant::min();    // Counts from the end of the last check.
  bool is_etcd_slow_ = false;                     // The last check had expired when it ended.
  bool has_logged_denial_ = false;
  Instant pause_probe_time_ = Instant::min();
  Instant pause_end_time_ = Instant::min();
  Timer pause_timer_{loop_};
  std::deque<Waiter> waiters_;
  std::vector<StatusCallback> write_waiters_;
  Lifetime lifetime_;
};

}  // namespace remora
