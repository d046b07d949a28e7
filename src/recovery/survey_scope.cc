#include "recovery/survey_scope.h"

#include <algorithm>

#include "base/types.h"
#include "metadata/generation.h"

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

// A snapshot from after the replacement has each record that its generation has proven.
bool SurveyScope::Replacement::may_have_lost_record_after(int64_t record_revision) const {
  return record_revision < revision &&
         (host_revision < revision ||
          metadata::get_generation(record_revision) < metadata::get_generation(host_revision));
}

void SurveyScope::add_inventory(const std::string& host, const proto::Inventory& inventory) {
  registered_hosts_.insert(host);
  raise_min_host_count(inventory.registered_hosts_size());
  raise_min_host_count(inventory.recorded_host_count());
  store_ids_.insert(inventory.store_ids().begin(), inventory.store_ids().end());
  deleted_replica_ids_.insert(inventory.deleted_replica_ids().begin(),
                              inventory.deleted_replica_ids().end());
  for (const uint64_t id : inventory.host().store_ids()) {
    if (!store_ids_.contains(id)) unsurveyed_hosts_.insert(host);
  }
  // The host record has no store_ids after a start without a watermark.
  for (const proto::Inventory::Store& store : inventory.stores()) {
    if (store.is_new()) hosts_with_missing_stores_.insert(host);
    if (store.replacement_revision() != 0) {
      int64_t& revision = replacements_[host].revision;
      revision = std::max(revision, store.replacement_revision());
    }
    if (store.is_rolled_back()) store_ids_.erase(store.id());
    if (!store_ids_.contains(store.id())) unsurveyed_hosts_.insert(host);
  }
}

void SurveyScope::add_registered_host(const std::string& host) {
  if (registered_hosts_.insert(host).second) unsurveyed_hosts_.insert(host);
}

void SurveyScope::add_host_record(const proto::HostRecord& host, int64_t revision) {
  if (const auto entry = replacements_.find(host.name()); entry != replacements_.end()) {
    entry->second.host_revision = std::max(entry->second.host_revision, revision);
  }
  add_registered_host(host.name());
  for (const uint64_t id : host.store_ids()) {
    if (!store_ids_.contains(id)) hosts_with_missing_stores_.insert(host.name());
  }
}

size_t SurveyScope::get_host_count() const {
  return std::max<size_t>(
      {min_host_count_, previous_generation_.min_host_count(), count_named_hosts()});
}

bool SurveyScope::may_lack_volumes() const {
  return get_host_count() - count_named_hosts() + unsurveyed_hosts_.size() >= size_t{kCopyCount};
}

size_t SurveyScope::count_named_hosts() const {
  return registered_hosts_.size() +
         std::ranges::count_if(unsurveyed_hosts_, [&](const std::string& host) {
           return !registered_hosts_.contains(host);
         });
}

bool SurveyScope::has_surveyed_all_hosts() const {
  return unsurveyed_hosts_.empty() && min_host_count_ > 0 &&
         count_named_hosts() == get_host_count();
}

// A takeover seals all counted hosts but two, and at least one.
bool SurveyScope::intersects_every_seal(const proto::VolumeRecord& record) const {
  std::set<std::string> hosts;
  for (const proto::Member& member : record.members()) {
    if (is_surveyed(member) && !member.is_excluded()) hosts.insert(member.host());
  }
  return std::ssize(hosts) >= kCopyCount;
}

// Only these hosts, or a takeover, change the members. A handover is stored on three hosts.
bool SurveyScope::has_surveyed_writers(const proto::VolumeRecord& record) const {
  for (const proto::Attachment* writer :
       {&record.attachment(), &record.successor().attachment(), &record.deputy()}) {
    if (!writer->host().empty() && !has_surveyed_host(writer->host())) return false;
  }
  return intersects_every_seal(record) && std::ssize(list_unsurveyed_members(record)) < kCopyCount;
}

std::set<std::string> SurveyScope::list_unsurveyed_members(
    const proto::VolumeRecord& record) const {
  std::set<std::string> hosts;
  for (const proto::Member& member : record.members()) {
    if (!is_surveyed(member)) hosts.insert(member.host());
  }
  return hosts;
}

// A write that depends on a newer record needs that record on three hosts, and on a member of the
// record before it. So all members are a proof, and so are all hosts but two.
std::optional<proto::MissingProof> SurveyScope::find_missing_data_proof(
    const proto::VersionedRecord& newest) const {
  std::set<std::string> hosts = list_unsurveyed_members(newest.record());
  hosts.merge(list_unsurveyed_members(newest.claim()));
  if (hosts.empty()) return std::nullopt;
  // An unproven or omitted record keeps the revision of an earlier generation.
  const bool was_proven =
      metadata::get_generation(newest.revision()) >= previous_generation_.number();
  // Lists that lack one host may lack any number.
  const bool are_hosts_known =
      count_named_hosts() >= (was_proven ? min_host_count_ : get_host_count()) &&
      std::ranges::all_of(hosts, [&](const std::string& host) {
        return registered_hosts_.contains(host) || removed_hosts_.contains(host);
      });
  std::set<std::string> candidates = unsurveyed_hosts_;
  // An unsurveyed host may have the last copy of a record whose other stores were replaced.
  if (!candidates.empty()) {
    candidates.insert(hosts_with_missing_stores_.begin(), hosts_with_missing_stores_.end());
    for (const auto& [host, replacement] : replacements_) {
      if (replacement.may_have_lost_record_after(newest.revision())) candidates.insert(host);
    }
    if (!was_proven) {
      candidates.insert(hosts_with_earlier_losses_.begin(), hosts_with_earlier_losses_.end());
    }
  }
  std::set<std::string> awaited_hosts;
  for (const proto::VolumeRecord* record : {&newest.record(), &newest.claim()}) {
    for (const proto::Member& member : record->members()) {
      if (!has_store(member)) awaited_hosts.insert(member.host());
    }
  }
  candidates.insert(awaited_hosts.begin(), awaited_hosts.end());
  if (are_hosts_known && std::ssize(candidates) < kCopyCount) return std::nullopt;
  // The replacement of a deleted member may be on any host.
  return make_missing_proof(awaited_hosts == hosts ? awaited_hosts : candidates,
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
