// Bounds the bytes of an etcd transaction. A volume's record grows with its snapshots, from 0.5 KB
// to tens of KB, so a limit on the number of operations does not bound them.
#pragma once

#include <string_view>

#include "base/types.h"
#include "io/key_value_store.h"

namespace remora::metadata {

// etcd's default --max-request-bytes. It refuses each attempt of a larger transaction.
inline constexpr size_t kMaxRequestBytes = 1536 * kKiB;
// Independent writes are combined up to this size. A larger one has its own transaction.
inline constexpr size_t kMaxCombinedBytes = 512 * kKiB;

// Returns an upper bound of what one operation adds to a request.
inline size_t estimate_operation_bytes(std::string_view key, std::string_view value = {}) {
  constexpr size_t kMaxEncodingBytes = 32;
  return key.size() + value.size() + kMaxEncodingBytes;
}

inline size_t estimate_transaction_bytes(const Transaction& transaction) {
  size_t byte_count = 0;
  // A condition is a comparison, and a read for the case that it fails.
  for (const auto& condition : transaction.conditions)
    byte_count += 2 * estimate_operation_bytes(condition.key);
  for (const auto& put : transaction.puts)
    byte_count += estimate_operation_bytes(put.key, put.value);
  for (const std::string& key : transaction.deletes) byte_count += estimate_operation_bytes(key);
  return byte_count;
}

}  // namespace remora::metadata
