#include "placement/state/host_table.h"

#include <algorithm>

namespace remora::placement {

const HostView& HostTable::get_host(const std::string& name) const {
  static const HostView kUnknownHost;
  const auto found = hosts_by_name_.find(name);
  return found == hosts_by_name_.end() ? kUnknownHost : *found->second;
}

void HostTable::update_host(const std::string& name, absl::FunctionRef<void(HostView&)> update) {
  HostView*& entry = hosts_by_name_[name];
  if (entry == nullptr) entry = &hosts_[name];
  HostView& host = *entry;
  remove_from_indexes(host);
  host.name = name;
  zoned_host_count_ -= host.zone.empty() ? 0 : 1;
  update(host);
  zoned_host_count_ += host.zone.empty() ? 0 : 1;
  host.load = host.compute_load();
  add_to_indexes(host);
}

void HostTable::count_members(const proto::VolumeRecord& record, int sign) {
  for (const proto::Member& member : record.members()) {
    update_host(member.host(), [&](HostView& host) {
      const StoreId store(member.store_id());
      StoreAllocation& allocation = host.allocations[store];
      allocation.member_count += sign;
      if (member.role() != proto::ROLE_SPARE) {
        allocation.provisioned_bytes += sign * record.size_bytes();
      } else {
        allocation.spare_count += sign;
        host.spare_count += sign;
        spare_count_ += sign;
      }
      if (allocation.member_count == 0) host.allocations.erase(store);
    });
  }
}

const HostView* HostTable::find_least_loaded(const DomainSet& excluded_domains,
                                             HostPredicate predicate) const {
  if (!has_other_domain(excluded_domains)) return nullptr;
  for (const auto& [key, host] : hosts_by_load_) {
    if (!excluded_domains.contains(host->domain) && predicate(*host)) return host;
  }
  return nullptr;
}

bool HostTable::has_excess_spares(const HostView& host) const {
  constexpr int kMaxRatioToMean = 3;
  constexpr int kToleratedCount = 16;
  return (host.spare_count - kToleratedCount) * std::ssize(hosts_by_load_) >=
         int64_t{kMaxRatioToMean} * spare_count_;
}

bool HostTable::has_other_domain(const DomainSet& excluded_domains) const {
  return std::ranges::any_of(host_count_by_domain_, [&](const auto& entry) {
    return !excluded_domains.contains(entry.first);
  });
}

void HostTable::add_to_indexes(const HostView& host) {
  if (!host.is_in_service()) return;
  hosts_by_load_[{host.load, host.name}] = &host;
  ++host_count_by_domain_[host.domain];
}

void HostTable::remove_from_indexes(const HostView& host) {
  if (!host.is_in_service()) return;
  hosts_by_load_.erase({host.load, host.name});
  if (--host_count_by_domain_[host.domain] == 0) host_count_by_domain_.erase(host.domain);
}

}  // namespace remora::placement
