#include "recovery/host_decision.h"

#include <algorithm>

#include "metadata/encoding.h"
#include "metadata/host_stores.h"
#include "metadata/keys.h"

namespace remora::recovery {
namespace {

absl::StatusOr<proto::HostRecord> find_host_record(const Snapshot& snapshot,
                                                   const std::string& host) {
  return metadata::decode_value<proto::HostRecord>(
      find_entry(snapshot, metadata::get_host_key(host)));
}

// `host remove` deletes the record, and leaves the policy.
bool is_removed_in_etcd(const Snapshot& etcd, const std::string& host) {
  const auto policy = metadata::decode_value<proto::HostPolicy>(
      find_entry(etcd, metadata::get_host_policy_key(host)));
  return policy.ok() && policy->is_retiring() && !etcd.contains(metadata::get_host_key(host));
}

// True if the volume was deleted, or if none of its members' hosts has a record of it.
bool has_volume_ended(const RecoveryFacts& facts, const DecidedVolumes& volumes,
                      const proto::AttachedVolume& volume) {
  const VolumeId id(volume.id());
  if (volumes.restored_ids.contains(id) || volumes.unrecoverable_ids.contains(id)) return false;
  if (facts.deletions.contains(id) && facts.deletions.at(id).revision() > volume.revision())
    return true;
  return !facts.scope.may_lack_volumes() && !volume.member_hosts().empty() &&
         std::ranges::all_of(volume.member_hosts(), [&](const std::string& host) {
           return facts.scope.has_surveyed_host(host) || facts.removed_hosts.contains(host) ||
                  is_removed_in_etcd(facts.etcd, host);
         });
}

HostDecision decide_answering_host(const RecoveryFacts& facts, const DecidedVolumes& volumes,
                                   const proto::Inventory& inventory) {
  // No store counts as lost until the host has registered itself again, with its boot count.
  proto::HostRecord record = inventory.host();
  record.set_boot_count(0);
  for (const uint64_t id : inventory.store_ids()) {
    if (!metadata::has_store(record, id)) record.add_store_ids(id);
  }
  // The watermark may lack a store that is newer than the backup, which the next boot would erase.
  HostDecision decision{.record = std::move(record), .drops_watermark = true};
  for (const proto::AttachedVolume& volume : inventory.attached_volumes()) {
    if (has_volume_ended(facts, volumes, volume)) decision.ended_volume_ids.emplace(volume.id());
  }
  // An owner without a replica keeps writing to the absent hosts.
  decision.may_serve_omitted_volumes =
      std::ranges::any_of(inventory.owned_volume_ids(), [&](uint64_t id) {
        if (id == 0) return facts.scope.may_lack_volumes();
        return !volumes.restored_ids.contains(VolumeId(id)) &&
               !decision.ended_volume_ids.contains(VolumeId(id));
      });
  return decision;
}

HostDecision decide_absent_host(const RecoveryFacts& facts, const DecidedVolumes& volumes,
                                const std::string& host) {
  HostDecision decision;
  const bool is_lost = facts.has_loss && facts.declarations.lost_hosts.contains(host);
  if (is_lost) {
    // A restored etcd may lack its newer stores, which would then count as lost.
    decision.drops_watermark = true;
    if (auto record = find_host_record(facts.etcd, host); record.ok())
      decision.record.emplace(*std::move(record)).set_boot_count(0);
  }
  const bool is_named = volumes.named_hosts.contains(host);
  // The placement service replaces the members of a lost host only if the host has a record.
  if (is_named && !facts.etcd.contains(metadata::get_host_key(host)))
    decision.record.emplace().set_name(host);
  if (is_lost && decision.record) decision.record->set_is_lost_in_recovery(true);
  decision.drops_record = !is_named && facts.removed_hosts.contains(host);
  // An earlier recovery's key stays until the host is surveyed or removed.
  decision.is_unsurveyed = decision.may_serve_omitted_volumes =
      facts.etcd.contains(metadata::get_omitted_volumes_key(host)) &&
      !is_removed_in_etcd(facts.etcd, host);
  return decision;
}

}  // namespace

std::set<std::string> list_known_hosts(const RecoveryFacts& facts, const DecidedVolumes& volumes) {
  std::set<std::string> hosts = facts.scope.get_unsurveyed_hosts();
  hosts.insert(volumes.named_hosts.begin(), volumes.named_hosts.end());
  hosts.insert(facts.removed_hosts.begin(), facts.removed_hosts.end());
  for (const auto& [host, inventory] : facts.inventories) hosts.insert(host);
  for (const auto& [key, entry] : facts.etcd) {
    const std::string_view host = metadata::get_order_host(key);
    if (!host.empty() && key == metadata::get_omitted_volumes_key(host)) hosts.emplace(host);
  }
  return hosts;
}

// The operator may have undone that command in revisions that etcd has lost.
bool is_declared_lost(const RecoveryFacts& facts, const std::string& host) {
  const auto policy = metadata::decode_value<proto::HostPolicy>(
      find_entry(facts.etcd, metadata::get_host_policy_key(host)));
  return policy.ok() && policy->is_retiring() && policy->is_declared_lost() && !facts.has_loss &&
         !facts.inventories.contains(host);
}

HostDecision decide_host(const RecoveryFacts& facts, const DecidedVolumes& volumes,
                         const std::string& host) {
  HostDecision decision = facts.inventories.contains(host)
                              ? decide_answering_host(facts, volumes, facts.inventories.at(host))
                              : decide_absent_host(facts, volumes, host);
  if (!facts.scope.get_unsurveyed_hosts().contains(host)) return decision;
  decision.is_unsurveyed = true;
  // A volume that an intact etcd lacks does not exist, unless an earlier recovery has omitted it.
  decision.may_serve_omitted_volumes |=
      facts.scope.may_lack_volumes() &&
      (facts.has_loss || facts.etcd.contains(metadata::get_omitted_volumes_key(host)) ||
       !facts.etcd.contains(metadata::get_host_key(host)));
  // The mark stays until the host returns or is removed, and `host remove` needs a record.
  if (decision.may_serve_omitted_volumes && !decision.record &&
      !facts.etcd.contains(metadata::get_host_key(host))) {
    decision.record.emplace().set_name(host);
  }
  for (const Snapshot* snapshot : {&facts.etcd, &facts.backup}) {
    const auto record = find_host_record(*snapshot, host);
    if (!record.ok()) continue;
    for (const uint64_t id : record->store_ids()) decision.unsurveyed_store_ids.emplace_back(id);
  }
  return decision;
}

}  // namespace remora::recovery
