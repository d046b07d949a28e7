#include "placement/host_table.h"

#include <algorithm>

namespace remora::placement {
namespace {

// Volumes are thin, so live bytes alone would send every new volume to the same hosts.
constexpr uint64_t kProvisionedBytesDivisor = 2;
// Spreads spares and small volumes.
constexpr uint64_t kMemberWeightBytes = 256 * kMiB;

}  // namespace

double HostView::get_load() const {
  const uint64_t weighted_bytes =
      live_bytes + provisioned_bytes / kProvisionedBytesDivisor + member_count * kMemberWeightBytes;
  return static_cast<double>(weighted_bytes) /
         static_cast<double>(std::max<uint64_t>(capacity_bytes, 1));
}

std::string HostView::describe_ineligibility() const {
  if (is_draining) return "is draining";
  if (!is_up) return "is down";
  if (is_failed) return "has a failed store";
  if (!has_space()) return fmt::format("is at least {}% full", kAdmissionPercent);
  return "";
}

const HostView& HostTable::get_host(const std::string& name) const {
  static const HostView kUnknownHost;
  const auto found = hosts_.find(name);
  return found == hosts_.end() ? kUnknownHost : found->second;
}

void HostTable::update_host(const std::string& name, absl::FunctionRef<void(HostView&)> update) {
  HostView& host = hosts_[name];
  remove_from_indexes(host);
  host.name = name;
  update(host);
  add_to_indexes(host);
}

void HostTable::count_members(const proto::VolumeRecord& record, int sign) {
  for (const proto::Member& member : record.members()) {
    update_host(member.host(), [&](HostView& host) {
      host.member_count += sign;
      if (member.role() != proto::ROLE_SPARE) host.provisioned_bytes += sign * record.size_bytes();
    });
  }
}

const HostView* HostTable::find_least_loaded(
    const DomainSet& excluded_domains, absl::FunctionRef<bool(const HostView&)> predicate) const {
  // With three domains, every volume looks for a fourth. That must not visit every host.
  const bool has_other_domain = std::ranges::any_of(host_count_by_domain_, [&](const auto& entry) {
    return !excluded_domains.contains(entry.first);
  });
  if (!has_other_domain) return nullptr;
  for (const auto& [key, host] : hosts_by_load_) {
    if (!excluded_domains.contains(host->domain) && predicate(*host)) return host;
  }
  return nullptr;
}

void HostTable::add_to_indexes(const HostView& host) {
  total_copy_count_ += host.copy_count;
  if (!host.is_in_service()) return;
  hosts_by_load_[{host.get_load(), host.name}] = &host;
  ++host_count_by_domain_[host.domain];
}

void HostTable::remove_from_indexes(const HostView& host) {
  total_copy_count_ -= host.copy_count;
  if (!host.is_in_service()) return;
  hosts_by_load_.erase({host.get_load(), host.name});
  if (--host_count_by_domain_[host.domain] == 0) host_count_by_domain_.erase(host.domain);
}

proto::Member make_member(const HostView& host, proto::Role role, ReplicaId replica) {
  proto::Member member;
  member.set_replica_id(replica.value());
  member.set_host(host.name);
  member.set_store_id(host.store_id.value());
  member.set_role(role);
  member.set_boot_count(host.boot_count);
  return member;
}

}  // namespace remora::placement
