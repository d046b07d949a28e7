#include "recovery/rebuild.h"

#include <algorithm>

#include "metadata/clones.h"
#include "metadata/generation.h"
#include "metadata/keys.h"
#include "metadata/snapshots.h"
#include "metadata/volume_records.h"
#include "proto/copy_limits.pb.h"
#include "recovery/host_decision.h"
#include "recovery/missing_dependents.h"
#include "recovery/volume_decision.h"

namespace remora::recovery {
namespace {

// True for the keys that a rebuild replaces as a whole.
bool is_rebuilt_key(const std::string& key) {
  return key.starts_with(metadata::kVolumePrefix) || key.starts_with(metadata::kVolumeNamePrefix) ||
         key.starts_with(metadata::kDeletionPrefix) || key.starts_with(metadata::kSalvagePrefix) ||
         (key.starts_with(metadata::kOrderPrefix) && key != metadata::kGenerationKey);
}

bool is_policy_key(const std::string& key) {
  return key == metadata::kCopyLimitsKey || key.starts_with(metadata::kHostPolicyPrefix);
}

template <class Message, class Function>
void edit_value(std::string& value, Function edit_message) {
  auto message = metadata::decode_value<Message>({.value = value, .revision = 1});
  if (!message.ok()) return;
  edit_message(*message);
  value = metadata::encode_value(*message);
}

// The operator may have ended a temporary policy since the snapshot. A removal lets takeovers
// abandon members, and a grant permits a reboot, so only a new command may start them.
void write_settings(const RecoveryFacts& facts, RebuiltMetadata& result) {
  for (const auto& [key, entry] : facts.backup) {
    if (!is_rebuilt_key(key) && !key.starts_with(metadata::kHostPrefix) &&
        key != metadata::kGenerationKey && entry.revision > find_entry(facts.etcd, key).revision) {
      result.values[key] = entry.value;
    }
  }
  if (facts.has_loss) {
    result.obsolete_keys.insert(metadata::kMaintenanceKey);
    for (const auto& [key, entry] : facts.etcd) {
      if (is_policy_key(key)) result.values.try_emplace(key, entry.value);
    }
  }
  for (auto& [key, value] : result.values) {
    if (key == metadata::kCopyLimitsKey) {
      edit_value<proto::CopyLimits>(value, [](auto& limits) { limits.set_is_paused(false); });
    } else if (is_policy_key(key)) {
      edit_value<proto::HostPolicy>(value, [&](auto& policy) {
        policy.set_is_retiring(false);
        if (!policy.is_draining()) return;
        result.report.add_draining_hosts(std::string(metadata::get_trailing_name(key)));
      });
    }
  }
}

// A replica on an unsurveyed host may have a record that supersedes a tombstone of a backup or of a
// restored etcd.
bool should_keep_tombstone(const RecoveryFacts& facts, const TombstoneFacts& tombstone) {
  const std::string& key = tombstone.entry.key;
  if (tombstone.is_superseded) return false;
  return (!facts.has_loss && facts.etcd.contains(key)) ||
         !facts.scope.get_unsurveyed_hosts().contains(std::string(metadata::get_order_host(key)));
}

// Volumes share keys, and the newest deletion wins.
void write_deletions(const RecoveryFacts& facts, RebuiltMetadata& result) {
  result.values[metadata::kLastDeletionKey] = kNoDeletionValue;
  std::map<std::string, Revision> revisions;
  for (const auto& [id, deletion] : facts.deletions) {
    const std::string key = metadata::get_deletion_key(id);
    if (deletion.revision() <= revisions[key]) continue;
    revisions[key] = deletion.revision();
    result.values[key] = metadata::encode_value(deletion);
  }
}

// A forced deletion of the volume still needs its last salvage.
void write_salvage(const RecoveryFacts& facts, VolumeId id, RebuiltMetadata& result) {
  const std::string key = metadata::get_salvage_key(id);
  const KeyValue entry = std::ranges::max(find_entry(facts.etcd, key),
                                          find_entry(facts.backup, key), {}, &KeyValue::revision);
  if (entry.revision != 0) result.values[key] = entry.value;
}

// Its cluster id may be on no surveyed store. The key lets it add that id when it returns.
void write_unsurveyed_store(StoreId id, RebuiltMetadata& result) {
  result.values.try_emplace(metadata::get_unsurveyed_store_key(id));
}

void write_record(const RecoveryFacts& facts, proto::VolumeRecord record, RebuiltMetadata& result) {
  // With an attachment, this is the record of a takeover that has only claimed its epoch.
  // `opened_epoch` stays, so a copy with a later one outranks this record, and refuses it.
  record.set_epoch(metadata::get_first_epoch(result.report.generation()).value());
  // A claimant whose swap timed out would take this record for its own, and skip claim_epoch().
  record.clear_swap_token();
  for (proto::Member& member : *record.mutable_members()) {
    // A host that has booted without its current watermark may repeat a boot count.
    member.set_boot_count(0);
    if (!facts.scope.has_store(member)) write_unsurveyed_store(StoreId(member.store_id()), result);
  }
  for (Transaction::Put& put : metadata::make_volume_transaction({}, &record).puts) {
    result.values[put.key] = std::move(put.value);
  }
}

bool lacks_parent(const proto::VolumeRecord& record,
                  const std::map<VolumeId, VolumeDecision>& decisions) {
  const proto::Ancestor* parent = metadata::find_required_parent(record);
  if (parent == nullptr) return false;
  const auto source = decisions.find(VolumeId(parent->volume_id()));
  return source == decisions.end() ||
         source->second.outcome != VolumeDecision::Outcome::kRestored ||
         metadata::find_snapshot(source->second.record, parent->snapshot_id()) == nullptr;
}

void report_volume(VolumeId id, const Remains& volume,
                   const std::map<VolumeId, VolumeDecision>& decisions,
                   proto::RecoveryReport& report) {
  const VolumeDecision& decision = decisions.at(id);
  const proto::VolumeRecord& record = decision.record;
  switch (decision.outcome) {
    case VolumeDecision::Outcome::kUnknown:
      return;
    case VolumeDecision::Outcome::kDeleted:
      return report.add_deleted_volumes(record.name());
    case VolumeDecision::Outcome::kOmitted:
      return report.add_omitted_volumes(record.name());
    case VolumeDecision::Outcome::kUnrecoverable:
      return report.add_unrecoverable_volumes(record.name().empty() ? fmt::format("{:016x}", id)
                                                                    : record.name());
    case VolumeDecision::Outcome::kRestored:
      break;
  }
  report.set_volume_count(report.volume_count() + 1);
  if (decision.is_renamed) report.add_renamed_volumes(record.name());
  const bool lacks_replicas =
      record.opened_epoch() != 0 && std::ssize(volume.get_replicas()) < kCopyCount;
  if (lacks_replicas || lacks_parent(record, decisions))
    report.add_incomplete_volumes(record.name());
  if (!record.has_missing_proof()) return;
  proto::RecoveryReport::UnprovenVolume& entry = *report.add_unproven_volumes();
  entry.set_name(record.name());
  *entry.mutable_missing_proof() = record.missing_proof();
}

DecidedVolumes write_volumes(const RecoveryFacts& facts, RebuiltMetadata& result) {
  // A name's volumes have existed one after the other, so the newest one keeps it.
  std::set<std::pair<Revision, VolumeId>, std::greater<>> newest_first;
  for (const auto& [id, volume] : facts.volumes) {
    newest_first.emplace(volume.get_newest_copy().revision(), id);
  }
  DecidedVolumes decided;
  std::set<std::string> used_names;
  std::map<VolumeId, VolumeDecision> decisions;
  for (const auto& [revision, id] : newest_first) {
    const VolumeDecision& decision = decisions[id] =
        decide_volume(facts, facts.volumes.at(id), used_names);
    proto::Tombstone tombstone;
    tombstone.set_volume_id(id.value());
    tombstone.mutable_dependents_check()->set_snapshots_version(UINT64_MAX);
    tombstone.mutable_dependents_check()->set_epoch(
        metadata::get_first_epoch(result.report.generation()).value());
    for (const auto& [host, state] : decision.obsolete_replicas) {
      result.values[metadata::get_tombstone_key(*host, ReplicaId(state->id()))] =
          metadata::encode_value(tombstone);
    }
    if (decision.outcome != VolumeDecision::Outcome::kDeleted) write_salvage(facts, id, result);
    if (decision.outcome == VolumeDecision::Outcome::kUnrecoverable)
      decided.unrecoverable_ids.insert(id);
    if (decision.outcome != VolumeDecision::Outcome::kRestored) continue;
    const proto::VolumeRecord& record = decision.record;
    used_names.insert(record.name());
    decided.restored_ids.insert(id);
    for (const proto::Member& member : record.members()) decided.named_hosts.insert(member.host());
    decided.named_hosts.insert(
        {record.attachment().host(), record.successor().attachment().host()});
  }
  for (const auto& [revision, id] : newest_first)
    report_volume(id, facts.volumes.at(id), decisions, result.report);
  mark_missing_dependents(facts, decisions);
  for (const VolumeId id : decided.restored_ids)
    write_record(facts, std::move(decisions.at(id).record), result);
  decided.named_hosts.erase("");
  return decided;
}

void write_host(const std::string& host, const HostDecision& decision, RebuiltMetadata& result) {
  const std::string key = metadata::get_host_key(host);
  if (decision.record) result.values[key] = metadata::encode_value(*decision.record);
  if (decision.drops_record) result.obsolete_keys.insert(key);
  if (decision.drops_watermark) result.obsolete_keys.insert(metadata::get_watermark_key(host));
  if (decision.is_unsurveyed) result.report.add_unsurveyed_hosts(host);
  if (decision.may_serve_omitted_volumes)
    result.values.try_emplace(metadata::get_omitted_volumes_key(host));
  for (const StoreId id : decision.unsurveyed_store_ids) write_unsurveyed_store(id, result);
  result.ended_volume_ids.insert(decision.ended_volume_ids.begin(),
                                 decision.ended_volume_ids.end());
}

}  // namespace

RebuiltMetadata rebuild_metadata(const Snapshot& etcd, const Snapshot& backup,
                                 const Inventories& inventories, uint64_t generation,
                                 const Declarations& declarations) {
  const RecoveryFacts facts = collect_recovery_facts(etcd, backup, inventories, declarations);
  RebuiltMetadata result{.named_hosts = facts.registered_hosts,
                         .removed_hosts = facts.removed_hosts};
  result.report.set_generation(generation != 0 ? generation : facts.last_generation + 1);
  result.report.set_host_count(inventories.size());
  write_settings(facts, result);
  write_deletions(facts, result);
  for (const auto& [key, tombstone] : facts.tombstones) {
    if (should_keep_tombstone(facts, tombstone)) result.values[key] = tombstone.entry.value;
  }
  const DecidedVolumes volumes = write_volumes(facts, result);
  result.named_hosts.insert(volumes.named_hosts.begin(), volumes.named_hosts.end());
  int unlisted_host_count = 0;  // Of the hosts whose replicas etcd may not list.
  for (const std::string& host : list_known_hosts(facts, volumes)) {
    const HostDecision decision = decide_host(facts, volumes, host);
    // A removal cannot finish while `may_lack_volumes` prevents the deletion of the host's volumes.
    if (decision.is_unsurveyed && decision.may_serve_omitted_volumes &&
        !is_declared_lost(facts, host))
      ++unlisted_host_count;
    write_host(host, decision, result);
  }
  result.may_lack_volumes = unlisted_host_count >= kCopyCount;
  for (const auto& [key, entry] : etcd) {
    if (is_rebuilt_key(key) && !result.values.contains(key)) result.obsolete_keys.insert(key);
  }
  return result;
}

}  // namespace remora::recovery
