#include "metadata/host_directory.h"

#include <spdlog/spdlog.h>

#include "metadata/encoding.h"
#include "metadata/keys.h"

namespace remora::metadata {

HostDirectory::HostDirectory(KeyValueStore& store, Callback<void()> on_change)
    : on_change_(std::move(on_change)),
      watch_(
          store.watch(kHostPrefix, [this](const WatchUpdate& update) { apply_update(update); })) {}

const proto::HostRecord* HostDirectory::find_host(const std::string& name) const {
  const auto found = hosts_.find(name);
  return found == hosts_.end() ? nullptr : &found->second;
}

std::string HostDirectory::get_address(const std::string& name) const {
  const proto::HostRecord* host = find_host(name);
  return host == nullptr ? std::string() : host->address();
}

void HostDirectory::apply_update(const WatchUpdate& update) {
  if (update.is_snapshot) hosts_.clear();
  for (const KeyValue& change : update.changes) {
    const std::string name(get_trailing_name(change.key));
    auto record = decode_value<proto::HostRecord>(change);
    if (record.ok()) {
      hosts_[name] = *std::move(record);
    } else {
      if (change.revision != 0) spdlog::error("{}", record.status().ToString());
      hosts_.erase(name);
    }
  }
  is_loaded_ = true;
  on_change_();
}

}  // namespace remora::metadata
