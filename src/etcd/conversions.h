// Conversions between remora's keys and etcd's messages.
#pragma once

#include <string>

#include "etcd_api/kv.pb.h"
#include "io/key_value_store.h"

namespace remora {

// Returns the range_end that selects every key that starts with `prefix`.
inline std::string get_prefix_end(std::string prefix) {
  while (prefix.ends_with('\xff')) prefix.pop_back();
  if (prefix.empty()) return {'\0'};  // Means "no upper bound".
  ++prefix.back();
  return prefix;
}

inline KeyValue convert_key_value(const mvccpb::KeyValue& message) {
  return {.key = message.key(), .value = message.value(), .revision = message.mod_revision()};
}

}  // namespace remora
