#include "recovery/survey_scope.h"

#include <algorithm>

#include "base/types.h"
#include "replication/record/witnesses.h"

namespace remora::recovery {
namespace {

// Bounds the size of a record.
constexpr int kMaxAwaitedHostCount = 16;

proto::MissingProof make_missing_proof(const std::set<std::string>& hosts, bool is_data_current) {
  proto::MissingProof proof;
  proof.set_is_data_current(is_data_current);
  for (const std::string& host : hosts) {
    if (proof.awaited_hosts_size() == kMaxAwaitedHostCount) break;
    proof.add_awaited_hosts(host);
  }
  return proof;
}

}  // namespace

void SurveyScope::add_inventory(const std::string& host, const proto::Inventory& inventory) {
  answering_hosts_.insert(host);
  store_ids_.insert(inventory.store_ids().begin(), inventory.store_ids().end());
  deleted_replica_ids_.insert(inventory.deleted_replica_ids().begin(),
                              inventory.deleted_replica_ids().end());
  for (const uint64_t id : inventory.host().store_ids()) {
    if (!store_ids_.contains(id)) unsurveyed_hosts_.insert(host);
  }
  // The host record has no store_ids after a start without a watermark.
  for (const proto::Inventory::Store& store : inventory.stores()) {
    if (store.is_rolled_back()) store_ids_.erase(store.id());
    if (!store_ids_.contains(store.id())) unsurveyed_hosts_.insert(host);
  }
}

bool SurveyScope::may_lack_volumes() const { return std::ssize(unsurveyed_hosts_) >= kCopyCount; }

// A takeover seals all counted hosts but two, and at least one.
bool SurveyScope::intersects_every_seal(const proto::VolumeRecord& record) const {
  std::set<std::string> hosts;
  for (const proto::Member& member : record.members()) {
    if (is_surveyed(member) && !member.is_excluded()) hosts.insert(member.host());
  }
  return std::ssize(hosts) >= kCopyCount;
}

std::set<std::string> SurveyScope::list_unsurveyed_members(
    const proto::VolumeRecord& record) const {
  std::set<std::string> hosts;
  for (const proto::Member& member : record.members()) {
    if (!is_surveyed(member)) hosts.insert(member.host());
  }
  return hosts;
}

std::optional<proto::MissingProof> SurveyScope::find_missing_data_proof(
    const proto::VersionedRecord& newest) const {
  const proto::VolumeRecord& record = newest.record();
  const auto is_seen = [this](const proto::Member& member) { return is_surveyed(member); };
  if (is_record_proven(record, is_seen)) return std::nullopt;
  std::set<std::string> awaited_hosts;
  for (const proto::Member& member : record.members()) {
    if (!is_possible_witness(record, member)) continue;
    if (!has_store(member)) awaited_hosts.insert(member.host());
    // The replacement of a deleted member may be on any host.
    if (has_deletion_marker(member))
      awaited_hosts.insert(unsurveyed_hosts_.begin(), unsurveyed_hosts_.end());
  }
  return make_missing_proof(awaited_hosts.empty() ? list_unsurveyed_members(record) : awaited_hosts,
                            /*is_data_current=*/false);
}

std::optional<proto::MissingProof> SurveyScope::find_missing_attachment_proof(
    const proto::VolumeRecord& record) const {
  if (!record.has_attachment() || record.attachment().is_internal()) return std::nullopt;
  const std::set<std::string> awaited_hosts = list_unsurveyed_members(record);
  if (awaited_hosts.empty() || intersects_every_seal(record)) return std::nullopt;
  return make_missing_proof(awaited_hosts, /*is_data_current=*/true);
}

}  // namespace remora::recovery
