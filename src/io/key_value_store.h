// The subset of etcd that remora uses. Every call completes, at the latest with a timeout.
// An error is kUnavailable, kDeadlineExceeded, kPermissionDenied, or kNotFound for a lease.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/callback.h"
#include "io/event_loop.h"

namespace remora {

using Revision = int64_t;
using LeaseId = int64_t;

struct KeyValue {
  std::string key;
  std::string value;
  Revision revision = 0;  // Of the last modification. Zero means that the key does not exist.
};

struct Transaction {
  struct Condition {
    std::string key;
    Revision revision = 0;
  };
  struct Put {
    std::string key;
    std::string value;
    LeaseId lease = 0;
  };
  std::vector<Condition> conditions;
  std::vector<Put> puts;  // A key occurs at most once in `puts` and `deletes` together.
  std::vector<std::string> deletes;
};

struct TransactionResult {
  bool is_applied = false;        // False if a condition did not hold.
  Revision revision = 0;          // Of the store, after the transaction.
  std::vector<KeyValue> current;  // If not applied: each condition's key, in order.
  bool is_restored = false;       // From a snapshot, with no recovery since. False if unknown.
};

struct WatchUpdate {
  // True if `changes` is the whole content of the prefix: in the first update, and again whenever
  // the watch could not resume (compaction).
  bool is_snapshot = false;
  std::vector<KeyValue> changes;  // In revision order. A deleted key has revision zero.
};

class KeyValueStore {
 public:
  // Destruction ends the watch; not allowed inside its callback.
  class Watch {
   public:
    virtual ~Watch() = default;
  };

  virtual ~KeyValueStore() = default;

  // A linearizable read.
  virtual void read(const std::string& key, ResultCallback<KeyValue> done) = 0;
  // A linearizable read of the keys under `prefix` from `first_key` on, which has that prefix, in
  // ascending order. Returns fewer than `max_key_count` only if there are no more.
  virtual void read_page(const std::string& prefix, const std::string& first_key,
                         size_t max_key_count, ResultCallback<std::vector<KeyValue>> done) = 0;
  // After an error the transaction may have been applied, and may still be applied later.
  virtual void execute(Transaction transaction, ResultCallback<TransactionResult> done) = 0;
  // Calls `on_update` repeatedly, reconnecting by itself. Updates can lag without bound.
  virtual std::unique_ptr<Watch> watch(const std::string& prefix,
                                       Callback<void(const WatchUpdate&)> on_update) = 0;
  // Keys put with a lease are deleted when it is not renewed within `time_to_live`.
  virtual void grant_lease(Duration time_to_live, ResultCallback<LeaseId> done) = 0;
  // Fails with kNotFound if the lease has expired.
  virtual void renew_lease(LeaseId lease, StatusCallback done) = 0;
};

}  // namespace remora
