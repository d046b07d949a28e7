// A transaction whose condition fails returns the keys of all its conditions, so it can serve as an
// atomic read of several keys.
#pragma once

#include <string>
#include <vector>

#include "io/key_value_store.h"

namespace remora::metadata {

// A condition with this revision always fails.
inline constexpr Revision kImpossibleRevision = -1;

inline Transaction make_read_transaction(const std::vector<std::string>& keys) {
  Transaction transaction;
  for (const std::string& key : keys) transaction.conditions.push_back({key, kImpossibleRevision});
  return transaction;
}

// etcd answers such a transaction without appending it to its Raft log.
inline bool is_read_only(const Transaction& transaction) {
  return transaction.puts.empty() && transaction.deletes.empty();
}

// Returns a callback for a read transaction, which passes its first key to `done`.
inline ResultCallback<TransactionResult> adapt_read_callback(ResultCallback<KeyValue> done) {
  return [done = std::move(done)](absl::StatusOr<TransactionResult> result) mutable {
    result.ok() ? done(std::move(result->current.at(0))) : done(result.status());
  };
}

}  // namespace remora::metadata
