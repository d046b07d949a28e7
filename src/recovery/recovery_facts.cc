#include "recovery/recovery_facts.h"

#include <algorithm>

#include "metadata/dependents.h"
#include "metadata/generation.h"
#include "metadata/keys.h"
#include "metadata/volume_records.h"
#include "recovery/volume_deletions.h"
#include "replication/record/copy_destruction.h"

namespace remora::recovery {
namespace {

void add_snapshot(const Snapshot& snapshot, RecoveryFacts& facts) {
  for (const auto& [key, entry] : snapshot) {
    if (metadata::is_tombstone_key(key)) {
      KeyValue& newest = facts.tombstones[key].entry;
      if (entry.revision > newest.revision) newest = entry;
    } else if (key.starts_with(metadata::kVolumePrefix)) {
      proto::VersionedRecord copy;
      copy.set_revision(entry.revision);
      if (!metadata::decode_value_into(entry, *copy.mutable_record()).ok()) continue;
      facts.volumes[VolumeId(copy.record().id())].add_record(copy);
    }
  }
}

// A recovery that lacked a tombstone has kept its member, which may have stored writes since. And a
// former owner's delayed removal can succeed in a restored etcd, although a later epoch relies on
// that member. A tombstone that a replica refuses is from a deletion that has overlooked a clone.
void mark_superseded_tombstones(const proto::VersionedRecord& copy, bool is_from_replica,
                                RecoveryFacts& facts) {
  const auto is_etcd_behind = [&] {
    const auto current = metadata::decode_value<proto::VolumeRecord>(
        find_entry(facts.etcd, metadata::get_volume_key(VolumeId(copy.record().id()))));
    return current.ok() && current->opened_epoch() < copy.record().opened_epoch();
  };
  for (const proto::Member& member : copy.record().members()) {
    const auto found = facts.tombstones.find(
        metadata::get_tombstone_key(member.host(), ReplicaId(member.replica_id())));
    if (found == facts.tombstones.end()) continue;
    TombstoneFacts& tombstone = found->second;
    const auto value = metadata::decode_value<proto::Tombstone>(tombstone.entry);
    tombstone.is_superseded |=
        is_from_replica && value.ok() && metadata::has_unchecked_dependents(copy.record(), *value);
    tombstone.is_superseded |= metadata::get_generation(tombstone.entry.revision) <
                                   metadata::get_generation(copy.revision()) ||
                               (is_from_replica && is_etcd_behind());
  }
}

// Its host keeps such a replica, so the recovery undoes the deletion.
bool has_unsalvaged_write(const RecoveryFacts& facts, const std::string& host,
                          const proto::Inventory::Replica& replica) {
  const auto found =
      facts.tombstones.find(metadata::get_tombstone_key(host, ReplicaId(replica.id())));
  if (found == facts.tombstones.end() || !facts.etcd.contains(found->first)) return false;
  const auto tombstone = metadata::decode_value<proto::Tombstone>(found->second.entry);
  return tombstone.ok() && tombstone->has_salvaged_end() &&
         has_write_after(tombstone->salvaged_end(), replica.commit_point(), replica.tails());
}

// Returns the volumes whose tombstones it has marked as superseded.
std::set<VolumeId> undo_deletions_of_unsalvaged_writes(RecoveryFacts& facts) {
  std::set<VolumeId> ids;
  for (const auto& [host, inventory] : facts.inventories) {
    for (const proto::Inventory::Replica& replica : inventory.replicas()) {
      if (has_unsalvaged_write(facts, host, replica)) ids.emplace(replica.volume_id());
    }
  }
  for (auto& [key, tombstone] : facts.tombstones) {
    const auto value = metadata::decode_value<proto::Tombstone>(tombstone.entry);
    tombstone.is_superseded |=
        value.ok() && value->has_salvaged_end() && ids.contains(VolumeId(value->volume_id()));
  }
  return ids;
}

void collect_volumes(RecoveryFacts& facts) {
  add_snapshot(facts.etcd, facts);
  const proto::Generation generation = find_generation(facts.etcd);
  for (auto& [id, volume] : facts.volumes) volume.add_generation(generation);
  add_snapshot(facts.backup, facts);
  for (const auto& [id, volume] : facts.volumes) {
    mark_superseded_tombstones(volume.get_newest_copy(), /*is_from_replica=*/false, facts);
  }
  for (const auto& [host, inventory] : facts.inventories) {
    for (const proto::Inventory::Replica& replica : inventory.replicas()) {
      mark_superseded_tombstones(replica.record(), /*is_from_replica=*/true, facts);
    }
  }
  const std::set<VolumeId> undeleted_ids = undo_deletions_of_unsalvaged_writes(facts);
  VolumeDeletions deletions;
  deletions.add_keys(facts.etcd);
  deletions.add_keys(facts.backup);
  for (const auto& [host, inventory] : facts.inventories) {
    deletions.add_markers(inventory);
    for (const proto::Inventory::Replica& replica : inventory.replicas()) {
      if (facts.has_tombstone(host, replica.id())) continue;
      facts.volumes[VolumeId(replica.volume_id())].add_replica({&host, &replica});
    }
  }
  facts.deletions = deletions.select_final_deletions(facts.volumes);
  for (const VolumeId id : undeleted_ids) facts.deletions.erase(id);
}

uint64_t find_last_generation(const RecoveryFacts& facts) {
  uint64_t last =
      std::max(find_generation(facts.etcd).number(), find_generation(facts.backup).number());
  for (const auto& [id, volume] : facts.volumes) {
    last = std::max(last, volume.get_last_generation());
  }
  for (const auto& [host, inventory] : facts.inventories) {
    last = std::max(last, inventory.generation());
    for (const proto::Inventory::Replica& replica : inventory.replicas()) {
      last = std::max(last, metadata::get_generation(Epoch(replica.promised_epoch())));
    }
    for (const proto::VolumeDeletion& deletion : inventory.volume_markers()) {
      last = std::max(last, metadata::get_generation(deletion.revision()));
    }
  }
  return last;
}

// The hosts' labels lag etcd by seconds.
std::vector<proto::RemovedHost> list_host_removals(const RecoveryFacts& facts) {
  std::vector<proto::RemovedHost> removals;
  for (const auto& [source, inventory] : facts.inventories) {
    std::ranges::copy(inventory.removed_hosts(), std::back_inserter(removals));
  }
  for (const auto& [key, entry] : facts.etcd) {
    if (!key.starts_with(metadata::kRemovedHostPrefix)) continue;
    const auto removal = metadata::decode_value<proto::RemovedHost>(entry);
    if (removal.ok()) removals.push_back(*removal);
  }
  return removals;
}

// A removed host can register again, so any other mention of it outranks the removal.
std::set<std::string> find_removed_hosts(const RecoveryFacts& facts) {
  std::map<std::string, Revision> member_revisions;  // Of the newest record with each host.
  for (const auto& [id, volume] : facts.volumes) {
    for (const proto::Member& member : volume.get_newest_copy().record().members()) {
      Revision& revision = member_revisions[member.host()];
      revision = std::max(revision, volume.get_newest_copy().revision());
    }
  }
  std::set<std::string> hosts;
  for (const proto::RemovedHost& removal : list_host_removals(facts)) {
    const std::string& host = removal.name();
    const std::string key = metadata::get_host_key(host);
    const Revision revision =
        std::max(find_entry(facts.etcd, key).revision, find_entry(facts.backup, key).revision);
    if (revision != 0 && std::max(revision, member_revisions[host]) < removal.revision() &&
        !facts.inventories.contains(host) && !facts.registered_hosts.contains(host) &&
        !facts.declarations.lost_hosts.contains(host) &&
        !facts.etcd.contains(metadata::get_address_key(host))) {
      hosts.insert(host);
    }
  }
  return hosts;
}

// An owner may have changed the volume without the vote of a host that was down at its removal.
void ignore_removed_members(RecoveryFacts& facts) {
  std::map<std::string, Revision> removal_revisions;
  for (const proto::RemovedHost& removal : list_host_removals(facts)) {
    Revision& revision = removal_revisions[removal.name()];
    revision = std::max(revision, removal.revision());
  }
  for (const auto& [id, volume] : facts.volumes) {
    const proto::VersionedRecord& copy = volume.get_newest_copy();
    for (const proto::Member& member : copy.record().members()) {
      if (copy.revision() < removal_revisions[member.host()]) facts.scope.ignore_member(member);
    }
  }
}

void collect_hosts(RecoveryFacts& facts) {
  for (const auto& [host, inventory] : facts.inventories) {
    facts.scope.add_inventory(host, inventory);
    facts.registered_hosts.insert(inventory.registered_hosts().begin(),
                                  inventory.registered_hosts().end());
  }
  facts.removed_hosts = find_removed_hosts(facts);
  std::set<std::string> known_hosts = facts.registered_hosts;
  known_hosts.insert(facts.declarations.lost_hosts.begin(), facts.declarations.lost_hosts.end());
  for (const Snapshot* snapshot : {&facts.etcd, &facts.backup}) {
    for (const auto& [key, entry] : *snapshot) {
      if (!key.starts_with(metadata::kHostPrefix)) continue;
      // A recovery writes a record without an address for a host that only a volume names.
      const auto host = metadata::decode_value<proto::HostRecord>(entry);
      if (host.ok() && !host->address().empty()) known_hosts.insert(host->name());
    }
  }
  for (const std::string& host : known_hosts) {
    if (!facts.inventories.contains(host) && !facts.removed_hosts.contains(host))
      facts.scope.add_absent_host(host);
  }
}

// Members with dependents refuse a deletion that has overlooked one. After any other deletion that
// has succeeded without `--force`, all but two members have a deletion marker.
bool has_refused_deletion(const SurveyScope& scope, const Remains& volume,
                          const proto::VolumeDeletion& deletion) {
  const proto::VolumeRecord& record = volume.get_newest_copy().record();
  if (metadata::has_checked_dependents(record, deletion)) return false;
  const auto lacks_marker = [&](const auto& member) { return !scope.has_deletion_marker(member); };
  return metadata::has_dependents(record) && !volume.get_replicas().empty() &&
         !scope.find_missing_data_proof(volume.get_newest_copy()) &&
         std::ranges::count_if(record.members(), lacks_marker) >= kCopyCount;
}

}  // namespace

bool RecoveryFacts::has_tombstone(const std::string& host, uint64_t replica_id) const {
  const auto found = tombstones.find(metadata::get_tombstone_key(host, ReplicaId(replica_id)));
  return found != tombstones.end() && !found->second.is_superseded;
}

RecoveryFacts collect_recovery_facts(const Snapshot& etcd, const Snapshot& backup,
                                     const Inventories& inventories,
                                     const Declarations& declarations) {
  RecoveryFacts facts{.etcd = etcd,
                      .backup = backup,
                      .inventories = inventories,
                      .declarations = declarations,
                      .backup_revision = find_last_volume_revision(backup)};
  const proto::Generation generation = find_generation(etcd);
  facts.has_loss = (generation.is_frozen() && !generation.was_intact()) ||
                   find_last_volume_revision(etcd) < facts.backup_revision;
  collect_volumes(facts);
  collect_hosts(facts);
  ignore_removed_members(facts);
  std::erase_if(facts.deletions, [&](const auto& entry) {
    return facts.volumes.contains(entry.first) &&
           has_refused_deletion(facts.scope, facts.volumes.at(entry.first), entry.second);
  });
  facts.last_generation = find_last_generation(facts);
  return facts;
}

}  // namespace remora::recovery
