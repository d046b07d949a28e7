#pragma once

#include <map>
#include <memory>
#include <string>

#include "io/key_value_store.h"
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

  bool is_loaded() const { return is_loaded_; }
  // Returns null if the host is unknown. The pointer is valid until the next update.
  const proto::HostRecord* find_host(const std::string& name) const;
  // Returns an empty string if the host is unknown.
  std::string get_address(const std::string& name) const;
  const std::map<std::string, proto::HostRecord>& get_hosts() const { return hosts_; }

 private:
  void apply_update(const WatchUpdate& update);

  Callback<void()> on_change_;
  std::map<std::string, proto::HostRecord> hosts_;
  bool is_loaded_ = false;
  std::unique_ptr<KeyValueStore::Watch> watch_;
};

}  // namespace remora::metadata
