#include "recovery/cluster_identity.h"

#include <algorithm>

#include "metadata/encoding.h"
#include "metadata/keys.h"

namespace remora::recovery {
namespace {

// etcd, a store or the backup.
struct Source {
  std::string name;
  std::vector<uint64_t> cluster_ids;
  std::vector<uint64_t> ids;  // Of its clusters, stores and volumes.
  bool has_volumes = false;
  bool must_be_related = false;
};

Source describe_snapshot(std::string name, const Snapshot& snapshot) {
  Source source{.name = std::move(name)};
  const auto identity =
      metadata::decode_value<proto::ClusterIdentity>(find_entry(snapshot, metadata::kClusterIdKey));
  if (identity.ok()) source.cluster_ids.assign(identity->ids().begin(), identity->ids().end());
  source.ids = source.cluster_ids;
  for (const auto& [key, entry] : snapshot) {
    if (key.starts_with(metadata::kVolumePrefix)) {
      if (const auto id = metadata::parse_trailing_id(key)) source.ids.push_back(*id);
      source.has_volumes = true;
    } else if (key.starts_with(metadata::kHostPrefix)) {
      const auto host = metadata::decode_value<proto::HostRecord>(entry);
      if (host.ok()) std::ranges::copy(host->store_ids(), std::back_inserter(source.ids));
    }
  }
  return source;
}

void add_stores(const std::string& host, const proto::Inventory& inventory,
                std::vector<Source>& sources) {
  for (const proto::Inventory::Store& store : inventory.stores()) {
    Source source{.name = fmt::format("the store in {} on host {}", store.path(), host),
                  .ids = {store.volume_ids().begin(), store.volume_ids().end()},
                  .has_volumes = !store.volume_ids().empty(),
                  .must_be_related = store.cluster_id() != 0};
    source.ids.push_back(store.id());
    if (store.cluster_id() != 0) {
      source.cluster_ids.push_back(store.cluster_id());
      source.ids.push_back(store.cluster_id());
    }
    sources.push_back(std::move(source));
  }
}

// Erases the sources that are related to `reference`, also indirectly, and returns their ids.
proto::ClusterIdentity extract_related_sources(const Source& reference,
                                               std::vector<Source>& sources) {
  proto::ClusterIdentity identity;
  std::set<uint64_t> ids;
  const auto add_source = [&](const Source& source) {
    ids.insert(source.ids.begin(), source.ids.end());
    for (const uint64_t id : source.cluster_ids) {
      if (std::ranges::count(identity.ids(), id) == 0) identity.add_ids(id);
    }
  };
  add_source(reference);
  for (size_t previous_count = 0; previous_count != sources.size();) {
    previous_count = sources.size();
    for (Source& source : std::exchange(sources, {})) {
      if (std::ranges::any_of(source.ids, [&](uint64_t id) { return ids.contains(id); })) {
        add_source(source);
      } else {
        sources.push_back(std::move(source));
      }
    }
  }
  return identity;
}

}  // namespace

absl::StatusOr<proto::ClusterIdentity> find_cluster_identity(const Snapshot& etcd,
                                                             const Snapshot& backup,
                                                             const Inventories& inventories) {
  std::vector<Source> sources{describe_snapshot("etcd", etcd)};
  // An emptied etcd may accept a creation before it is frozen. That volume identifies no cluster.
  if (sources.front().ids.size() == count_keys(etcd, metadata::kVolumePrefix))
    sources.front().has_volumes = false;
  for (const auto& [host, inventory] : inventories) add_stores(host, inventory, sources);
  sources.push_back(describe_snapshot("the backup", backup));
  sources.back().must_be_related = !sources.back().ids.empty();

  // The backup is the reference only if nothing else has a cluster id or a volume.
  auto first = std::find_if(sources.begin(), sources.end() - 1,
                            [](const Source& source) { return !source.cluster_ids.empty(); });
  if (first == sources.end() - 1) {
    first = std::ranges::find_if(sources.begin(), first, &Source::has_volumes);
  }
  const Source reference = *first;
  proto::ClusterIdentity identity = extract_related_sources(reference, sources);
  const auto foreign = std::ranges::find_if(sources, &Source::must_be_related);
  if (foreign == sources.end()) return identity;
  return absl::FailedPreconditionError(
      fmt::format("{} and {} belong to different clusters: they share no cluster id, store or "
                  "volume. Omit the other cluster's --backup, or remove its store from "
                  "data_directory",
                  foreign->name, reference.name));
}

}  // namespace remora::recovery
