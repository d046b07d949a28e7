#include "recovery/removed_hosts.h"

#include <algorithm>

#include "metadata/encoding.h"
#include "metadata/generation.h"
#include "metadata/keys.h"

namespace remora::recovery {

std::set<std::string> find_removed_hosts(const Snapshot& etcd, const Snapshot& backup,
                                         const Inventories& inventories) {
  std::set<std::string> listed_hosts;
  Revision list_revision = 0;
  for (const auto& [host, inventory] : inventories) {
    listed_hosts.insert(host);
    listed_hosts.insert(inventory.registered_hosts().begin(), inventory.registered_hosts().end());
    if (inventory.registered_hosts().empty()) continue;
    list_revision = std::max(list_revision, inventory.host_list_revision());
  }
  std::set<std::string> removed_hosts;
  for (const auto& [key, entry] : backup) {
    if (!key.starts_with(metadata::kHostPrefix)) continue;
    const std::string host(metadata::get_trailing_name(key));
    const auto record = metadata::decode_value<proto::HostRecord>(entry);
    // A host that a recovery has missed has no address, or no record in the later generation.
    if (!record.ok() || record->address().empty()) continue;
    if (entry.revision < list_revision &&
        metadata::get_generation(entry.revision) == metadata::get_generation(list_revision) &&
        !listed_hosts.contains(host) && !etcd.contains(key) &&
        !etcd.contains(metadata::get_address_key(host))) {
      removed_hosts.insert(host);
    }
  }
  return removed_hosts;
}

}  // namespace remora::recovery
