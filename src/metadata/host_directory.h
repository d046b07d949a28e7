#pragma once

#include <map>
#include <mutex>
#include <string>

#include "base/priority_mutex.h"
#include "io/key_value_store.h"
#include "metadata/record_cache.h"
#include "proto/records.pb.h"

namespace remora::metadata {

// A watched cache of all HostRecords. It can lag without bound. A malformed record is logged and
// treated as absent.
class HostDirectory {
 public:
  // `on_change` runs after each update, the first snapshot included.
  HostDirectory(KeyValueStore& store, Callback<void()> on_change);
  HostDirectory(const HostDirectory&) = delete;
  HostDirectory& operator=(const HostDirectory&) = delete;

  bool is_loaded() const { return records_.is_loaded(); }
  // These two are thread-safe, and return an empty value if the host is unknown.
  proto::HostRecord get_host(const std::string& name) const;
  std::string get_address(const std::string& name) const { return get_host(name).address(); }
  size_t count_hosts() const;  // Thread-safe.
  const std::map<std::string, proto::HostRecord>& get_hosts() const { return hosts_; }

 private:
  void update_host(const std::string& key, const Versioned<proto::HostRecord>* current);

  mutable PriorityMutex mutex_;  // Held for changes of `hosts_`, and for reads by other threads.
  std::map<std::string, proto::HostRecord> hosts_;
  RecordCache<proto::HostRecord> records_;
};

}  // namespace remora::metadata
