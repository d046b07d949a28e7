#include "recovery/rebuild.h"

#include <algorithm>

#include "metadata/generation_guard.h"
#include "metadata/host_stores.h"
#include "metadata/keys.h"
#include "metadata/volume_records.h"
#include "replication/owner/record_changes.h"
#include "replication/protocol/stored_record.h"

namespace remora::recovery {
namespace {

// With a dot and the volume's id, a name has 63 characters.
constexpr size_t kRenamedPrefixLength = 46;

// True for the keys that make_volume_transaction() derives from a record, and for address keys.
bool is_volume_key(const std::string& key) {
  return key.starts_with(metadata::kVolumePrefix) || key.starts_with(metadata::kVolumeNamePrefix) ||
         (key.starts_with(metadata::kOrderPrefix) && key != metadata::kGenerationKey);
}

// What has survived of one volume.
struct Remains {
  struct Replica {
    const std::string* host;
    const proto::Inventory::Replica* state;
  };

  void add_record(const proto::VersionedRecord& copy) {
    size_bytes = std::max(size_bytes, copy.record().size_bytes());
    if (is_newer_record(copy, newest)) newest = copy;
  }

  proto::VersionedRecord newest;
  uint64_t size_bytes = 0;
  std::vector<Replica> replicas;  // Those without a tombstone.
};

// False if version 0.1.0 has changed the volume without telling its replicas.
bool is_record_sufficient(const Remains& volume) {
  const proto::VolumeRecord& record = volume.newest.record();
  return std::ranges::all_of(volume.replicas, [&](const Remains::Replica& replica) {
    const proto::Inventory::Replica& state = *replica.state;
    return Epoch(state.last_written_epoch()) <= get_last_writable_epoch(record) &&
           (state.has_record() || state.commit_point() + state.last_written_epoch() == 0 ||
            metadata::find_member(record, ReplicaId(state.id())) != nullptr);
  });
}

// Members are not told of a detach, but they have its release.
void apply_committed_detach(proto::VolumeRecord& record, const Remains& volume) {
  for (const auto& [host, state] : volume.replicas) {
    const proto::Release& release = state->release();
    if (record.has_attachment() && record.epoch() == record.opened_epoch() &&
        release.epoch() == record.epoch() && release.successor_id() == 0 &&
        release.sequence() <= state->commit_point()) {
      record_detach(record, Sequence(release.sequence()), /*needs_repair=*/true);
    }
  }
}

class Rebuild {
 public:
  Rebuild(const Snapshot& etcd, const Snapshot& backup, const Inventories& inventories)
      : etcd_(etcd), inventories_(inventories) {
    add_snapshot(etcd);
    add_snapshot(backup);
    for (const auto& [host, inventory] : inventories) add_inventory(host, inventory);
  }

  RebuiltMetadata finish(uint64_t generation) && {
    result_.report.set_generation(generation != 0 ? generation : last_generation_ + 1);
    result_.report.set_host_count(inventories_.size());
    // A name's volumes have existed one after the other, so the newest one keeps it.
    std::vector<std::pair<VolumeId, const Remains*>> volumes;
    volumes.reserve(volumes_.size());
    for (const auto& [id, volume] : volumes_) volumes.emplace_back(id, &volume);
    std::ranges::sort(volumes, std::greater(), [](const auto& entry) {
      return std::pair(entry.second->newest.revision(), entry.first);
    });
    for (const auto& [id, volume] : volumes) rebuild_volume(id, *volume);
    result_.values.try_emplace(metadata::kLastDeletionKey);
    for (const auto& [key, entry] : etcd_) {
      if (is_volume_key(key) && !result_.values.contains(key)) result_.obsolete_keys.insert(key);
    }
    return std::move(result_);
  }

 private:
  void add_snapshot(const Snapshot& snapshot) {
    for (const auto& [key, entry] : snapshot) {
      if (key == metadata::kGenerationKey) {
        note_generation(metadata::decode_generation(entry).record.number());
      } else if (key.starts_with(metadata::kVolumePrefix)) {
        proto::VersionedRecord copy;
        copy.set_revision(entry.revision);
        if (metadata::decode_value_into(entry, *copy.mutable_record()).ok()) add_record(copy);
      } else if (metadata::is_tombstone_key(key) ||  // It is final, however old the snapshot.
                 (!is_volume_key(key) && !key.starts_with(metadata::kHostPrefix) &&
                  entry.revision > find_entry(etcd_, key).revision)) {
        result_.values[key] = entry.value;
      }
    }
  }

  void add_inventory(const std::string& host, const proto::Inventory& inventory) {
    note_generation(inventory.generation());
    // No store counts as lost until the host has registered itself again, with its boot count.
    proto::HostRecord record = inventory.host();
    record.set_boot_count(0);
    for (const uint64_t id : inventory.store_ids()) {
      if (!metadata::has_store(record, id)) record.add_store_ids(id);
    }
    result_.values[metadata::get_host_key(host)] = metadata::encode_value(record);
    // It may lack a store that is newer than the backup, which the next boot would erase.
    result_.obsolete_keys.insert(metadata::get_watermark_key(host));
    store_ids_.insert(inventory.store_ids().begin(), inventory.store_ids().end());
    deleted_replica_ids_.insert(inventory.deleted_replica_ids().begin(),
                                inventory.deleted_replica_ids().end());
    for (const proto::Inventory::Replica& replica : inventory.replicas()) {
      note_generation(metadata::get_generation(Epoch(replica.promised_epoch())));
      if (has_tombstone(host, replica.id())) continue;
      volumes_[VolumeId(replica.volume_id())].replicas.push_back({&host, &replica});
      if (replica.has_record()) add_record(replica.record());
    }
  }

  void add_record(const proto::VersionedRecord& copy) {
    note_generation(metadata::get_generation(copy.revision()));
    note_generation(metadata::get_generation(Epoch(copy.record().epoch())));
    volumes_[VolumeId(copy.record().id())].add_record(copy);
  }

  void note_generation(uint64_t generation) {
    last_generation_ = std::max(last_generation_, generation);
  }

  bool has_tombstone(const std::string& host, uint64_t replica_id) const {
    return result_.values.contains(metadata::get_tombstone_key(host, ReplicaId(replica_id)));
  }

  void rebuild_volume(VolumeId id, const Remains& volume) {
    proto::VolumeRecord record = volume.newest.record();
    if (!is_record_sufficient(volume)) {
      return result_.report.add_unrecoverable_volumes(
          record.name().empty() ? fmt::format("{:016x}", id) : record.name());
    }
    if (!volume.newest.has_record()) return;  // Its replicas are empty.
    update_members(record, volume);
    if (is_deleted(record, volume)) return result_.report.add_deleted_volumes(record.name());
    if (has_name(record)) {
      record.set_name(fmt::format("{}.{:016x}", record.name().substr(0, kRenamedPrefixLength), id));
      result_.report.add_renamed_volumes(record.name());
    }
    if (record.opened_epoch() != 0 && std::ssize(volume.replicas) < kCopyCount) {
      result_.report.add_incomplete_volumes(record.name());
    }
    record.set_size_bytes(volume.size_bytes);
    apply_committed_detach(record, volume);
    // With an attachment, this is the record of a takeover that has only claimed its epoch.
    record.set_epoch(metadata::get_first_epoch(result_.report.generation()).value());
    if (!record.has_attachment() && record.opened_epoch() != 0) {
      record.set_opened_epoch(record.epoch());
    }
    add_keys(record, volume);
  }

  // A removal waits until three hosts have stored the record before it, so the newest record lacks
  // at most one. With more deletions it is outdated, and a takeover must not trust its other
  // members.
  void apply_last_removal(proto::VolumeRecord& record) const {
    std::vector<ReplicaId> ids;
    for (const proto::Member& member : record.members()) {
      if (deleted_replica_ids_.contains(member.replica_id())) ids.emplace_back(member.replica_id());
    }
    if (ids.size() == 1 && record.members_size() > kCopyCount) remove_member(record, ids.front());
  }

  void update_members(proto::VolumeRecord& record, const Remains& volume) const {
    for (const auto members = record.members(); const proto::Member& member : members) {
      if (has_tombstone(member.host(), member.replica_id())) {
        remove_member(record, ReplicaId(member.replica_id()));
      }
    }
    apply_last_removal(record);
    for (proto::Member& member : *record.mutable_members()) {
      // A host that has booted without its current watermark may repeat a boot count.
      member.set_boot_count(0);
      // A spare that an unfinished takeover has promoted refuses trims for good.
      if (member.role() == proto::ROLE_SPARE &&
          std::ranges::any_of(volume.replicas, [&](const Remains::Replica& replica) {
            return replica.state->id() == member.replica_id() && replica.state->is_promoted();
          })) {
        member.set_role(proto::ROLE_INCOMING);
      }
    }
  }

  bool has_name(const proto::VolumeRecord& record) const {
    return result_.values.contains(metadata::get_volume_name_key(record.name()));
  }

  // A volume that has been attached has three replicas, and one that has not has no data.
  bool is_deleted(const proto::VolumeRecord& record, const Remains& volume) const {
    if (!volume.replicas.empty()) return false;
    if (record.opened_epoch() == 0) return has_name(record) || record.members_size() < kCopyCount;
    return std::ranges::count_if(record.members(), [&](const proto::Member& member) {
             return !store_ids_.contains(member.store_id());
           }) < kCopyCount;
  }

  void add_keys(const proto::VolumeRecord& record, const Remains& volume) {
    result_.report.set_volume_count(result_.report.volume_count() + 1);
    for (Transaction::Put& put : metadata::make_volume_transaction({}, &record).puts) {
      result_.values[put.key] = std::move(put.value);
    }
    // A replica stores a record that lists it before it counts, so a newer one has removed these.
    proto::Tombstone tombstone;
    tombstone.set_volume_id(record.id());
    for (const auto& [host, state] : volume.replicas) {
      const ReplicaId id(state->id());
      if (metadata::find_member(record, id) != nullptr) continue;
      result_.values[metadata::get_tombstone_key(*host, id)] = metadata::encode_value(tombstone);
    }
    for (const proto::Member& member : record.members()) add_host(member.host());
    add_host(record.attachment().host());
    add_host(record.successor().attachment().host());
  }

  // The placement service replaces the members of a lost host only if the host has a record.
  void add_host(const std::string& name) {
    if (name.empty() || !result_.named_hosts.insert(name).second) return;
    if (inventories_.contains(name) || etcd_.contains(metadata::get_host_key(name))) return;
    proto::HostRecord host;
    host.set_name(name);
    result_.values[metadata::get_host_key(name)] = metadata::encode_value(host);
  }

  const Snapshot& etcd_;
  const Inventories& inventories_;
  uint64_t last_generation_ = 0;
  std::set<uint64_t> store_ids_;  // Of the inventories.
  std::set<uint64_t> deleted_replica_ids_;
  std::map<VolumeId, Remains> volumes_;
  RebuiltMetadata result_;
};

}  // namespace

RebuiltMetadata rebuild_metadata(const Snapshot& etcd, const Snapshot& backup,
                                 const Inventories& inventories, uint64_t generation) {
  return Rebuild(etcd, backup, inventories).finish(generation);
}

}  // namespace remora::recovery
