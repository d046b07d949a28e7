#include "placement/state/host_table.h"

#include <algorithm>

namespace remora::placement {

const HostView& HostTable::get_host(const std::string& name) const {
  static const HostView kUnknownHost;
  const auto found = hosts_by_name_.find(name);
  return found == hosts_by_name_.end() ? kUnknownHost : *found->second.view;
}

void HostTable::update_host(const std::string& name, absl::FunctionRef<void(HostView&)> update) {
  Entry& entry = hosts_by_name_[name];
  if (entry.view == nullptr) {
    entry.view = &hosts_[name];
    entry.view->name = name;
  }
  zoned_host_count_ -= entry.view->zone.empty() ? 0 : 1;
  update(*entry.view);
  zoned_host_count_ += entry.view->zone.empty() ? 0 : 1;
  entry.view->load = entry.view->compute_load();
  update_indexes(entry);
}

void HostTable::count_members(const proto::VolumeRecord& record, int sign) {
  growths_.count_record(record, sign);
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
  return find_first_host(hosts_by_load_, excluded_domains, predicate);
}

const HostView* HostTable::find_least_loaded_by_copies(const DomainSet& excluded_domains,
                                                       HostPredicate predicate) const {
  return find_first_host(hosts_by_copy_load_, excluded_domains, predicate);
}

const HostView* HostTable::find_first_host(const LoadIndex& index,
                                           const DomainSet& excluded_domains,
                                           HostPredicate predicate) const {
  if (!has_other_domain(excluded_domains)) return nullptr;
  for (const auto& [key, host] : index) {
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

// Most updates, such as the polls of an idle host, change no key.
void HostTable::update_indexes(Entry& entry) {
  const HostView& host = *entry.view;
  const bool is_in_service = host.is_in_service();
  capacity_bytes_ -= entry.counted_capacity_bytes;
  entry.counted_capacity_bytes = is_in_service ? host.get_capacity_bytes() : 0;
  capacity_bytes_ += entry.counted_capacity_bytes;
  const auto update_index = [&](LoadIndex& index, std::optional<LoadIndex::iterator>& position,
                                double load) {
    const LoadIndex::key_type key(load, host.load, host.name);
    if (position && is_in_service && (*position)->first == key) return;
    if (position) index.erase(*std::exchange(position, std::nullopt));
    if (is_in_service) position = index.emplace(key, &host).first;
  };
  update_index(hosts_by_load_, entry.load_position, host.load);
  update_index(hosts_by_copy_load_, entry.copy_load_position, host.compute_load_without_spares());

  if (is_in_service ? entry.counted_domain == host.domain : !entry.counted_domain) return;
  const auto domain = std::exchange(entry.counted_domain, std::nullopt);
  if (domain && --host_count_by_domain_[*domain] == 0) host_count_by_domain_.erase(*domain);
  if (is_in_service) ++host_count_by_domain_[entry.counted_domain.emplace(host.domain)];
}

}  // namespace remora::placement
