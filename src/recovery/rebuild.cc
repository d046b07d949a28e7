#include "recovery/rebuild.h"

#include <algorithm>
#include <ranges>

#include "metadata/generation_guard.h"
#include "metadata/host_stores.h"
#include "metadata/keys.h"
#include "metadata/volume_records.h"
#include "proto/copy_limits.pb.h"
#include "recovery/survey_scope.h"
#include "recovery/volume_deletions.h"
#include "recovery/volume_remains.h"
#include "replication/record/record_changes.h"

namespace remora::recovery {
namespace {

// The value of metadata::kLastDeletionKey when a recovery has rewritten it. A deletion's is empty.
constexpr const char* kNoDeletionValue = "recovery";

// True for the keys that make_volume_transaction() derives from a record, and for address keys.
bool is_volume_key(const std::string& key) {
  return key.starts_with(metadata::kVolumePrefix) || key.starts_with(metadata::kVolumeNamePrefix) ||
         (key.starts_with(metadata::kOrderPrefix) && key != metadata::kGenerationKey);
}

bool is_policy_key(const std::string& key) {
  return key == metadata::kCopyLimitsKey || key.starts_with(metadata::kHostPolicyPrefix);
}

// False for a healthy cluster.
bool is_data_lost(const Snapshot& etcd, Revision backup_revision) {
  const proto::Generation generation =
      metadata::decode_generation(find_entry(etcd, metadata::kGenerationKey)).record;
  return (generation.is_frozen() && !generation.was_intact()) ||
         find_last_volume_revision(etcd) < backup_revision;
}

template <class Message, class Function>
void edit_value(std::string& value, Function edit_message) {
  auto message = metadata::decode_value<Message>({.value = value, .revision = 1});
  if (!message.ok()) return;
  edit_message(*message);
  value = metadata::encode_value(*message);
}

template <class Predicate>
void remove_members(proto::VolumeRecord& record, Predicate is_removed) {
  auto& members = *record.mutable_members();
  members.erase(std::remove_if(members.begin(), members.end(), is_removed), members.end());
}

class Rebuild {
 public:
  Rebuild(const Snapshot& etcd, const Snapshot& backup, const Inventories& inventories,
          const Declarations& declarations)
      : etcd_(etcd),
        inventories_(inventories),
        declarations_(declarations),
        backup_revision_(find_last_volume_revision(backup)),
        has_loss_(is_data_lost(etcd, backup_revision_)) {
    add_snapshot(etcd);
    add_snapshot(backup);
    if (!has_loss_) deletions_.add_keys(etcd);
    for (const auto& [id, volume] : volumes_) drop_superseded_tombstones(volume.get_newest_copy());
    for (const auto& [host, inventory] : inventories) {
      for (const auto& replica : inventory.replicas()) {
        drop_outdated_tombstones(replica.record().record());
        drop_superseded_tombstones(replica.record());
      }
    }
    for (const auto& [host, inventory] : inventories) add_inventory(host, inventory);
    add_absent_hosts(backup);
    if (has_loss_) forget_stores_of_lost_hosts();
    end_temporary_policies(has_loss_);
  }

  RebuiltMetadata finish(uint64_t generation) && {
    result_.report.set_generation(generation != 0 ? generation : last_generation_ + 1);
    result_.report.set_host_count(inventories_.size());
    // A name's volumes have existed one after the other, so the newest one keeps it.
    std::vector<std::pair<VolumeId, const Remains*>> volumes;
    volumes.reserve(volumes_.size());
    for (const auto& [id, volume] : volumes_) volumes.emplace_back(id, &volume);
    std::ranges::sort(volumes, std::greater(), [](const auto& entry) {
      return std::pair(entry.second->get_newest_copy().revision(), entry.first);
    });
    for (const auto& [id, volume] : volumes) rebuild_volume(id, *volume);
    drop_tombstones_of_unsurveyed_hosts();
    result_.values[metadata::kLastDeletionKey] = kNoDeletionValue;
    mark_hosts_of_omitted_volumes();
    mark_surveyed_owners_of_omitted_volumes();
    mark_hosts_with_replaced_stores();
    std::set<std::string> unsurveyed_hosts = scope_.get_unsurveyed_hosts();
    unsurveyed_hosts.merge(keep_markers_of_absent_hosts());
    result_.report.mutable_unsurveyed_hosts()->Add(unsurveyed_hosts.begin(),
                                                   unsurveyed_hosts.end());
    if (scope_.may_lack_volumes()) result_.min_host_count = scope_.get_host_count();
    result_.has_all_volumes = scope_.has_surveyed_all_hosts() && unsurveyed_hosts.empty() &&
                              result_.report.omitted_volumes().empty() &&
                              result_.report.unrecoverable_volumes().empty();
    // A volume that has returned since its markers were written may be on the unsurveyed hosts.
    replace_deletion_keys(/*includes_markers=*/!scope_.may_lack_volumes() &&
                          std::ssize(unsurveyed_hosts) < kCopyCount);
    for (const auto& [key, entry] : etcd_) {
      if (is_volume_key(key) && !result_.values.contains(key)) result_.obsolete_keys.insert(key);
    }
    for (const std::string& host : result_.removed_hosts) {
      if (!result_.named_hosts.contains(host))
        result_.obsolete_keys.insert(metadata::get_host_key(host));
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
      } else if (metadata::is_tombstone_key(key)) {
        Revision& revision = tombstone_revisions_[key];
        if (entry.revision > revision) result_.values[key] = entry.value;
        revision = std::max(revision, entry.revision);
      } else if (!is_volume_key(key) && !key.starts_with(metadata::kHostPrefix) &&
                 !key.starts_with(metadata::kDeletionPrefix) &&
                 entry.revision > find_entry(etcd_, key).revision) {
        result_.values[key] = entry.value;
      }
    }
  }

  void replace_deletion_keys(bool includes_markers) {
    const std::map<std::string, std::string> values = deletions_.make_keys(includes_markers);
    for (const auto& [key, value] : values) {
      if (find_entry(etcd_, key).value != value) result_.values[key] = value;
    }
    for (const auto& [key, entry] : etcd_) {
      if (key.starts_with(metadata::kDeletionPrefix) && !values.contains(key))
        result_.obsolete_keys.insert(key);
    }
  }

  // A volume that an intact etcd lacks does not exist, unless an earlier recovery has omitted it.
  void mark_hosts_of_omitted_volumes() {
    if (std::ssize(scope_.get_unsurveyed_hosts()) < kCopyCount) return;
    for (const std::string& host : scope_.get_unsurveyed_hosts()) {
      const std::string key = metadata::get_omitted_volumes_key(host);
      if (has_loss_ || etcd_.contains(key) || !etcd_.contains(metadata::get_host_key(host))) {
        result_.values.try_emplace(key);
      }
    }
  }

  // An owner without a replica keeps writing to the absent hosts.
  void mark_surveyed_owners_of_omitted_volumes() {
    if (!scope_.may_lack_volumes()) return;
    const auto is_omitted = [this](uint64_t id) {
      return !result_.values.contains(metadata::get_volume_key(VolumeId(id)));
    };
    for (const auto& [host, inventory] : inventories_) {
      if (std::ranges::any_of(inventory.owned_volume_ids(), is_omitted)) {
        result_.values.try_emplace(metadata::get_omitted_volumes_key(host));
      }
    }
  }

  // A repetition would find their new stores in service. An unreadable store may still return.
  void mark_hosts_with_replaced_stores() {
    if (scope_.has_surveyed_all_hosts()) return;
    for (const auto& [host, inventory] : inventories_) {
      if (scope_.may_have_lost_store(host) && !scope_.get_unsurveyed_hosts().contains(host)) {
        result_.values.try_emplace(metadata::get_replaced_store_key(host));
      }
    }
    for (const std::string& host : scope_.get_unsurveyed_hosts()) {
      const std::string key = metadata::get_replaced_store_key(host);
      if (etcd_.contains(key)) result_.values.try_emplace(key);
    }
  }

  // `host remove` deletes the record, and leaves the policy.
  bool is_removed_in_etcd(const std::string& host) const {
    const auto policy = metadata::decode_value<proto::HostPolicy>(
        find_entry(etcd_, metadata::get_host_policy_key(host)));
    return policy.ok() && policy->is_retiring() && !etcd_.contains(metadata::get_host_key(host));
  }

  // Keeps each omitted-volumes key until its host is surveyed or removed. Returns those hosts.
  std::set<std::string> keep_markers_of_absent_hosts() {
    std::set<std::string> hosts;
    for (const auto& [key, entry] : etcd_) {
      std::string_view suffix = key;
      if (!suffix.starts_with(metadata::kOrderPrefix)) continue;
      suffix.remove_prefix(std::string_view(metadata::kOrderPrefix).size());
      const std::string host(suffix.substr(0, suffix.find('/')));
      if (key != metadata::get_omitted_volumes_key(host) || inventories_.contains(host)) continue;
      if (is_removed_in_etcd(host)) continue;
      result_.values.try_emplace(key);
      hosts.insert(host);
    }
    return hosts;
  }

  // A restored etcd may lack their newer stores, which would then count as lost.
  void forget_stores_of_lost_hosts() {
    for (const std::string& host : declarations_.lost_hosts) {
      result_.obsolete_keys.insert(metadata::get_watermark_key(host));
      const KeyValue entry = find_entry(etcd_, metadata::get_host_key(host));
      if (entry.revision == 0) continue;
      edit_value<proto::HostRecord>(result_.values[entry.key] = entry.value,
                                    [](auto& record) { record.set_boot_count(0); });
    }
  }

  // The operator may have ended these since the snapshot. A removal lets takeovers abandon members,
  // and a grant permits a reboot, so only a new command may start them.
  void end_temporary_policies(bool includes_etcd) {
    if (includes_etcd) {
      result_.obsolete_keys.insert(metadata::kMaintenanceKey);
      for (const auto& [key, entry] : etcd_) {
        if (is_policy_key(key)) result_.values.try_emplace(key, entry.value);
      }
    }
    for (auto& [key, value] : result_.values) {
      if (key == metadata::kCopyLimitsKey) {
        edit_value<proto::CopyLimits>(value, [](auto& limits) { limits.set_is_paused(false); });
      } else if (is_policy_key(key)) {
        edit_value<proto::HostPolicy>(value, [&](auto& policy) {
          policy.set_is_retiring(false);
          if (!policy.is_draining()) return;
          result_.report.add_draining_hosts(std::string(metadata::get_trailing_name(key)));
        });
      }
    }
  }

  // A former owner's delayed removal can succeed in a restored etcd, although a later epoch relies
  // on that member.
  void drop_outdated_tombstones(const proto::VolumeRecord& stored) {
    const auto current = metadata::decode_value<proto::VolumeRecord>(
        find_entry(etcd_, metadata::get_volume_key(VolumeId(stored.id()))));
    if (!current.ok() || current->opened_epoch() >= stored.opened_epoch()) return;
    for (const proto::Member& member : stored.members()) {
      result_.values.erase(
          metadata::get_tombstone_key(member.host(), ReplicaId(member.replica_id())));
    }
  }

  // A recovery that lacked a tombstone has kept its member, which may have stored writes since.
  void drop_superseded_tombstones(const proto::VersionedRecord& copy) {
    for (const proto::Member& member : copy.record().members()) {
      const auto entry = tombstone_revisions_.find(
          metadata::get_tombstone_key(member.host(), ReplicaId(member.replica_id())));
      if (entry != tombstone_revisions_.end() &&
          metadata::get_generation(entry->second) < metadata::get_generation(copy.revision())) {
        result_.values.erase(entry->first);
      }
    }
  }

  // Their replicas may have a record that supersedes a tombstone of a backup or a restored etcd.
  void drop_tombstones_of_unsurveyed_hosts() {
    for (const std::string& host : scope_.get_unsurveyed_hosts()) {
      const std::string prefix = metadata::get_tombstone_prefix(host);
      for (const std::string& key : std::views::keys(tombstone_revisions_)) {
        if (key.starts_with(prefix) && (has_loss_ || !etcd_.contains(key)))
          result_.values.erase(key);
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
    scope_.add_inventory(host, inventory);
    deletions_.add_markers(host, inventory);
    if (etcd_.contains(metadata::get_replaced_store_key(host))) scope_.add_earlier_store_loss(host);
    for (const proto::Inventory::Replica& replica : inventory.replicas()) {
      note_generation(metadata::get_generation(Epoch(replica.promised_epoch())));
      if (has_tombstone(host, replica.id())) continue;
      volumes_[VolumeId(replica.volume_id())].add_replica({&host, &replica});
      if (replica.has_record()) add_record(replica.record());
    }
  }

  void add_absent_hosts(const Snapshot& backup) {
    scope_.set_previous_generation(
        metadata::decode_generation(find_entry(etcd_, metadata::kGenerationKey)).record);
    for (const std::string& host : declarations_.lost_hosts) scope_.add_lost_host(host);
    for (const auto& [host, inventory] : inventories_) {
      result_.named_hosts.insert(inventory.registered_hosts().begin(),
                                 inventory.registered_hosts().end());
    }
    for (const std::string& host : result_.named_hosts) scope_.add_registered_host(host);
    find_removed_hosts(backup);
    for (const Snapshot* snapshot : {&etcd_, &backup}) {
      for (const auto& [key, entry] : *snapshot) {
        if (!key.starts_with(metadata::kHostPrefix)) continue;
        // A record without an address is from add_host(), so it shows no list to be complete.
        const auto host = metadata::decode_value<proto::HostRecord>(entry);
        if (!host.ok() || host->address().empty()) continue;
        if (result_.removed_hosts.contains(host->name())) continue;
        scope_.add_host_record(*host, entry.revision);
        if (!scope_.get_unsurveyed_hosts().contains(host->name())) continue;
        for (const uint64_t id : host->store_ids()) add_unsurveyed_store(id);
      }
    }
  }

  // A removed host can register again, so any other mention of it outranks the removal.
  void find_removed_hosts(const Snapshot& backup) {
    std::map<std::string, Revision> member_revisions;  // Of the newest record with each host.
    for (const auto& [id, volume] : volumes_) {
      for (const proto::Member& member : volume.get_newest_copy().record().members()) {
        Revision& revision = member_revisions[member.host()];
        revision = std::max(revision, volume.get_newest_copy().revision());
      }
    }
    for (const proto::RemovedHost& host : list_host_removals()) {
      const std::string key = metadata::get_host_key(host.name());
      const Revision revision =
          std::max(find_entry(etcd_, key).revision, find_entry(backup, key).revision);
      if (revision == 0 || std::max(revision, member_revisions[host.name()]) >= host.revision() ||
          inventories_.contains(host.name()) || result_.named_hosts.contains(host.name()) ||
          declarations_.lost_hosts.contains(host.name()) ||
          etcd_.contains(metadata::get_address_key(host.name()))) {
        continue;
      }
      result_.removed_hosts.insert(host.name());
      scope_.add_removed_host(host.name());
    }
  }

  // The hosts' labels lag etcd by seconds.
  std::vector<proto::RemovedHost> list_host_removals() const {
    std::vector<proto::RemovedHost> removals;
    for (const auto& [source, inventory] : inventories_) {
      std::ranges::copy(inventory.removed_hosts(), std::back_inserter(removals));
    }
    for (const auto& [key, entry] : etcd_) {
      if (!key.starts_with(metadata::kRemovedHostPrefix)) continue;
      const auto removal = metadata::decode_value<proto::RemovedHost>(entry);
      if (removal.ok()) removals.push_back(*removal);
    }
    return removals;
  }

  // Its cluster id may be on no surveyed store. The key lets it add that id when it returns.
  void add_unsurveyed_store(uint64_t id) {
    result_.values.try_emplace(metadata::get_unsurveyed_store_key(StoreId(id)));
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
  bool has_tombstone(const proto::Member& member) const {
    return has_tombstone(member.host(), member.replica_id());
  }

  void rebuild_volume(VolumeId id, const Remains& volume) {
    proto::VolumeRecord record = volume.make_record();
    const proto::VersionedRecord& source = volume.get_newest_copy();
    if (!volume.is_record_sufficient()) {
      return result_.report.add_unrecoverable_volumes(
          record.name().empty() ? fmt::format("{:016x}", id) : record.name());
    }
    if (!source.has_record()) return;  // Its replicas are empty.
    std::optional<proto::MissingProof> missing_proof = scope_.find_missing_data_proof(source);
    if (missing_proof && is_current_in_etcd(source)) missing_proof.reset();
    remove_members(record, [&](const auto& member) { return has_tombstone(member); });
    if (is_deleted_in_etcd(volume) || (!missing_proof && has_deletion_begun(volume))) {
      for (const Remains::Replica& replica : volume.get_replicas()) add_tombstone(id, replica);
      return result_.report.add_deleted_volumes(record.name());
    }
    if (has_nothing_to_recover(record, volume) ||
        (missing_proof && has_only_outdated_record(record, volume))) {
      return missing_proof ? result_.report.add_omitted_volumes(record.name())
                           : result_.report.add_deleted_volumes(record.name());
    }
    if (has_name(record)) {
      rename_volume(record);
      result_.report.add_renamed_volumes(record.name());
    }
    if (record.opened_epoch() != 0 && std::ssize(volume.get_replicas()) < kCopyCount) {
      result_.report.add_incomplete_volumes(record.name());
    }
    const bool is_accepted = declarations_.accepted_volumes.contains(record.name());
    if (missing_proof && is_accepted && abandon_unsurveyed_members(record)) missing_proof.reset();
    if (!missing_proof) {
      apply_last_removal(record);
      volume.apply_later_changes(record);
      add_tombstones(record, volume);
      if (!is_accepted) missing_proof = scope_.find_missing_attachment_proof(record);
    }
    if (missing_proof) mark_unproven(record, *std::move(missing_proof), source.revision());
    // With an attachment, this is the record of a takeover that has only claimed its epoch.
    // `opened_epoch` stays, so a copy with a later one outranks this record, and refuses it.
    record.set_epoch(metadata::get_first_epoch(result_.report.generation()).value());
    add_keys(record);
    deletions_.remove_volume(id);
  }

  // An intact etcd has the newest record. It counts as intact only if a host that would have
  // noticed its rollback was surveyed, and no replica knows of a change that it lacks.
  bool is_current_in_etcd(const proto::VersionedRecord& newest) const {
    const proto::VolumeRecord& record = newest.record();
    const KeyValue entry = find_entry(etcd_, metadata::get_volume_key(VolumeId(record.id())));
    const auto current = metadata::decode_value<proto::VolumeRecord>(entry);
    if (has_loss_ || !current.ok() || current->has_missing_proof()) return false;
    return newest.revision() <= entry.revision &&
           record.opened_epoch() == current->opened_epoch() &&
           newest.claim().epoch() <= current->epoch() &&
           newest.direct_successor().reserved_epoch() <= current->opened_epoch() &&
           std::ranges::equal(record.members(), current->members(), {}, &proto::Member::replica_id,
                              &proto::Member::replica_id) &&
           scope_.has_surveyed_writers(*current);
  }

  void mark_unproven(proto::VolumeRecord& record, proto::MissingProof proof, Revision revision) {
    if (!proof.is_data_current()) result_.min_host_count = scope_.get_host_count();
    proof.set_source_revision(revision);
    proof.set_source_epoch(record.epoch());
    proto::RecoveryReport::UnprovenVolume& entry = *result_.report.add_unproven_volumes();
    entry.set_name(record.name());
    *entry.mutable_missing_proof() = proof;
    *record.mutable_missing_proof() = std::move(proof);
  }

  // Such a member may hold other writes under the sequences that the volume will now reuse. Fails
  // if they are on three hosts, because the others may then lack any write of the past.
  bool abandon_unsurveyed_members(proto::VolumeRecord& record) const {
    if (std::ssize(scope_.list_unsurveyed_members(record)) >= kCopyCount) return false;
    const auto is_unsurveyed = [&](const auto& member) { return !scope_.is_surveyed(member); };
    if (std::ranges::all_of(record.members(), is_unsurveyed)) return false;
    remove_members(record, is_unsurveyed);
    for (proto::Member& member : *record.mutable_members()) member.set_is_excluded(false);
    return true;
  }

  // A removal waits until three hosts have stored the record before it, so the newest record lacks
  // at most one. With more deletions it is outdated, and a takeover must not trust its other
  // members.
  void apply_last_removal(proto::VolumeRecord& record) const {
    std::vector<ReplicaId> ids;
    for (const proto::Member& member : record.members()) {
      if (scope_.has_deletion_marker(member)) ids.emplace_back(member.replica_id());
    }
    if (ids.size() == 1 && record.members_size() > kCopyCount) remove_member(record, ids.front());
  }

  bool has_name(const proto::VolumeRecord& record) const {
    return result_.values.contains(metadata::get_volume_name_key(record.name()));
  }

  // Only the backup knows the volume, and etcd records its deletion or has continued the backup's
  // history.
  bool is_deleted_in_etcd(const Remains& volume) const {
    const VolumeId id(volume.get_newest_copy().record().id());
    if (!volume.get_replicas().empty() || etcd_.contains(metadata::get_volume_key(id)))
      return false;
    if (deletions_.has_key_after(id, volume.get_last_revision())) return true;
    const KeyValue deletion = find_entry(etcd_, metadata::kLastDeletionKey);
    return deletion.value != kNoDeletionValue && deletion.revision > backup_revision_ &&
           metadata::get_generation(deletion.revision) ==
               metadata::get_generation(backup_revision_);
  }

  // A proven record lacks at most one removal. Version 0.4.0 has also deleted outdated members of a
  // live volume, so two markers count only if they leave fewer than three possible copies.
  bool has_deletion_begun(const Remains& volume) const {
    // The record may not list the members that have confirmed the deletion.
    std::set<std::string> hosts = deletions_.list_hosts_with_marker_after(
        VolumeId(volume.get_newest_copy().record().id()), volume.get_last_revision());
    int64_t possible_copy_count = volume.count_unremoved_replicas();
    for (const proto::Member& member : volume.get_newest_copy().record().members()) {
      const auto is_member = [&](const Remains::Replica& replica) {
        return replica.state->id() == member.replica_id();
      };
      if (scope_.has_deletion_marker(member) || has_tombstone(member)) {
        hosts.insert(member.host());
      } else if (!scope_.has_store(member) &&
                 std::ranges::none_of(volume.get_replicas(), is_member)) {
        ++possible_copy_count;
      }
    }
    return hosts.size() > 1 && possible_copy_count < kCopyCount;
  }

  // A volume that has been attached has three replicas, and one that has not has no data.
  bool has_nothing_to_recover(const proto::VolumeRecord& record, const Remains& volume) const {
    if (!volume.get_replicas().empty()) return false;
    const auto is_deleted = [&](const auto& member) { return scope_.has_deletion_marker(member); };
    if (record.opened_epoch() == 0) {
      return has_name(record) || record.members_size() < kCopyCount ||
             std::ranges::any_of(record.members(), is_deleted);
    }
    return std::ranges::count_if(record.members(), [&](const proto::Member& member) {
             return !scope_.has_store(member);
           }) < kCopyCount;
  }

  // Only a backup or a restored etcd lists the volume, which has had replicas. Stores that a
  // surveyed host lacks were replaced, so no host can bring them back.
  bool has_only_outdated_record(const proto::VolumeRecord& record, const Remains& volume) const {
    return volume.get_replicas().empty() && record.opened_epoch() != 0 &&
           (has_loss_ || !etcd_.contains(metadata::get_volume_key(VolumeId(record.id())))) &&
           scope_.has_surveyed_member_hosts(record);
  }

  // A replica stores a record that lists it before it counts, so a newer one has removed those that
  // it omits. One that is ahead of every member contradicts that, and is left to its host's
  // OrphanCollector.
  void add_tombstones(const proto::VolumeRecord& record, const Remains& volume) {
    const auto is_listed = [&](const proto::Inventory::Replica& state) {
      return metadata::find_member(record, ReplicaId(state.id())) != nullptr;
    };
    uint64_t commit_point = 0;
    for (const auto& [host, state] : volume.get_replicas()) {
      if (is_listed(*state)) commit_point = std::max(commit_point, state->commit_point());
    }
    for (const Remains::Replica& replica : volume.get_replicas()) {
      if (is_listed(*replica.state) || replica.state->commit_point() > commit_point) continue;
      add_tombstone(VolumeId(record.id()), replica);
    }
  }

  void add_tombstone(VolumeId id, const Remains::Replica& replica) {
    proto::Tombstone tombstone;
    tombstone.set_volume_id(id.value());
    result_.values[metadata::get_tombstone_key(*replica.host, ReplicaId(replica.state->id()))] =
        metadata::encode_value(tombstone);
  }

  void add_keys(proto::VolumeRecord& record) {
    // A host that has booted without its current watermark may repeat a boot count.
    for (proto::Member& member : *record.mutable_members()) member.set_boot_count(0);
    // A claimant whose swap timed out would take this record for its own, and skip claim_epoch().
    record.clear_swap_token();
    result_.report.set_volume_count(result_.report.volume_count() + 1);
    for (Transaction::Put& put : metadata::make_volume_transaction({}, &record).puts) {
      result_.values[put.key] = std::move(put.value);
    }
    for (const proto::Member& member : record.members()) {
      add_host(member.host());
      if (!scope_.has_store(member)) add_unsurveyed_store(member.store_id());
    }
    add_host(record.attachment().host());
    add_host(record.successor().attachment().host());
  }

  // The placement service replaces the members of a lost host only if the host has a record.
  void add_host(const std::string& name) {
    if (name.empty()) return;
    result_.named_hosts.insert(name);
    if (inventories_.contains(name) || etcd_.contains(metadata::get_host_key(name))) return;
    proto::HostRecord host;
    host.set_name(name);
    result_.values[metadata::get_host_key(name)] = metadata::encode_value(host);
  }

  const Snapshot& etcd_;
  const Inventories& inventories_;
  const Declarations& declarations_;
  const Revision backup_revision_;
  const bool has_loss_;
  uint64_t last_generation_ = 0;
  std::map<std::string, Revision> tombstone_revisions_;  // By key, of etcd and the backup.
  SurveyScope scope_;
  VolumeDeletions deletions_;
  std::map<VolumeId, Remains> volumes_;
  RebuiltMetadata result_;
};

}  // namespace

RebuiltMetadata rebuild_metadata(const Snapshot& etcd, const Snapshot& backup,
                                 const Inventories& inventories, uint64_t generation,
                                 const Declarations& declarations) {
  return Rebuild(etcd, backup, inventories, declarations).finish(generation);
}

}  // namespace remora::recovery
