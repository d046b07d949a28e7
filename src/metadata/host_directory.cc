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

proto::HostRecord HostDirectory::get_host(const std::string& name) const {
  const std::scoped_lock lock(mutex_);
  const auto found = hosts_.find(name);
  return found == hosts_.end() ? proto::HostRecord() : found->second;
}

size_t HostDirectory::count_hosts() const {
  const std::scoped_lock lock(mutex_);
  return hosts_.size();
}

void HostDirectory::update_host(const std::string& key,
                                const Versioned<proto::HostRecord>* current) {
  const std::string name(get_trailing_name(key));
  const std::scoped_lock lock(mutex_);
  if (current == nullptr) {
    hosts_.erase(name);
  } else {
    hosts_[name] = current->record;
  }
}

}  // namespace remora::metadata
