#include "metadata/host_directory.h"

#include "metadata/keys.h"

namespace remora::metadata {

HostDirectory::HostDirectory(KeyValueStore& store, Callback<void()> on_change)
    : records_(
          store, kHostPrefix,
          [this](const std::string& key, const auto* /*previous*/, const auto* current) {
            update_host(key, current);
          },
          std::move(on_change)) {}

const proto::HostRecord* HostDirectory::find_host(const std::string& name) const {
  const auto found = hosts_.find(name);
  return found == hosts_.end() ? nullptr : &found->second;
}

std::string HostDirectory::get_address(const std::string& name) const {
  const proto::HostRecord* host = find_host(name);
  return host == nullptr ? std::string() : host->address();
}

void HostDirectory::update_host(const std::string& key,
                                const Versioned<proto::HostRecord>* current) {
  const std::string name(get_trailing_name(key));
  if (current == nullptr) {
    hosts_.erase(name);
  } else {
    hosts_[name] = current->record;
  }
}

}  // namespace remora::metadata
