#include "placement/planning/copy_admission.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <numeric>

namespace remora::placement {
namespace {

// Divisible by the usual numbers of sources.
constexpr int kSharesPerCopy = 12;

int get_source_shares(const Copy& copy) {
  return kSharesPerCopy / static_cast<int>(copy.sources.size());
}

}  // namespace

CopyLimits get_copy_limits(proto::CopyPurpose purpose) {
  if (purpose == proto::COPY_PURPOSE_BALANCE) {
    return {.per_target_host = 2, .per_source_host = 1, .per_domain = 32};
  }
  if (purpose == proto::COPY_PURPOSE_ZONE || purpose == proto::COPY_PURPOSE_DRAIN) {
    return {.per_target_host = 3, .per_source_host = 4, .per_domain = 192};
  }
  return {.per_target_host = 4, .per_source_host = 4, .per_domain = 256};
}

std::string format_copy_purpose(proto::CopyPurpose purpose) {
  return absl::AsciiStrToLower(
      absl::StripPrefix(proto::CopyPurpose_Name(purpose), "COPY_PURPOSE_"));
}

void CopyAdmission::set_copies(VolumeId volume, std::vector<Copy> copies) {
  if (copies.empty() && !entries_.contains(volume)) return;
  std::vector<Charge> charges = list_charges(copies);
  Entry& entry = entries_[volume];
  for (const Charge& charge : entry.charges) {
    if (std::ranges::count(charges, charge) < std::ranges::count(entry.charges, charge))
      ++release_count_;
    (*charge.table)[charge.name][charge.purpose] -= charge.shares;
  }
  for (const Copy& copy : entry.copies) {
    hosts_.update_host(copy.target->name, [&](HostView& host) {
      host.reservations.erase(volume);
      if (copy.reservation.replica != ReplicaId() &&
          std::ranges::count(copies, copy.target, &Copy::target) == 0) {
        host.ended_reservations.push_back(copy.reservation);
      }
    });
  }
  entry = {std::move(copies), std::move(charges)};
  for (const Charge& charge : entry.charges) {
    (*charge.table)[charge.name][charge.purpose] += charge.shares;
  }
  for (const Copy& copy : entry.copies) {
    hosts_.update_host(copy.target->name,
                       [&](HostView& host) { host.reservations[volume] = copy.reservation; });
  }
  if (entry.copies.empty()) entries_.erase(volume);
}

bool CopyAdmission::admits_copy(const Copy& copy) const {
  const CopyLimits limits = get_copy_limits(copy.purpose);
  const auto admits_source = [&](const HostView* source) {
    const int shares = get_source_shares(copy);
    return is_within_limit(source_hosts_, source->name, copy.purpose, shares,
                           limits.per_source_host) &&
           is_within_limit(source_domains_, source->get_own_domain(), copy.purpose, shares,
                           limits.per_domain);
  };
  return std::ranges::all_of(copy.sources, admits_source) &&
         (copy.target == nullptr || admits_target(copy.purpose, *copy.target));
}

bool CopyAdmission::admits_target(proto::CopyPurpose purpose, const HostView& target) const {
  if (purpose > proto::COPY_PURPOSE_REPAIR && receives_repair(target)) return false;
  const CopyLimits limits = get_copy_limits(purpose);
  return is_within_limit(target_hosts_, target.name, purpose, kSharesPerCopy,
                         limits.per_target_host) &&
         is_within_limit(target_domains_, target.get_own_domain(), purpose, kSharesPerCopy,
                         limits.per_domain);
}

bool CopyAdmission::receives_repair(const HostView& target) const {
  return !is_within_limit(target_hosts_, target.name, proto::COPY_PURPOSE_REPAIR, 0, /*limit=*/0);
}

int CopyAdmission::count_incoming_copies(const HostView& target) const {
  return sum_shares(target_hosts_, target.name, proto::COPY_PURPOSE_DRAIN) / kSharesPerCopy;
}

void CopyAdmission::set_expected_bytes(VolumeId volume, uint64_t bytes) {
  if (const auto previous = expected_bytes_.extract(volume))
    total_expected_bytes_ -= previous.mapped();
  if (bytes != 0) total_expected_bytes_ += expected_bytes_[volume] = bytes;
}

uint64_t CopyAdmission::get_max_store_percent(const Copy& copy) const {
  if (copy.target_class != TargetClass::kFastWithReserve) return copy.max_store_percent;
  const uint64_t percent_bytes = std::max<uint64_t>(hosts_.get_capacity_bytes() / 100, 1);
  const uint64_t reserve_percent = (total_expected_bytes_ + percent_bytes - 1) / percent_bytes;
  return kAdmissionPercent - std::min(kAdmissionPercent, reserve_percent);
}

TargetSpace CopyAdmission::measure_target_space(const Copy& copy) const {
  const proto::CopyPurpose purpose = copy.purpose;
  const uint64_t max_store_percent = get_max_store_percent(copy);
  TargetSpace space;
  for (const auto& [name, host] : hosts_.get_hosts()) {
    if (!host.is_in_service() || copy.excludes_host(host)) continue;
    int64_t& max_bytes = admits_target(purpose, host) ? space.available_bytes : space.busy_bytes;
    for (const StoreView& store : host.stores) {
      const auto free_bytes = static_cast<int64_t>(store.capacity_bytes * max_store_percent / 100 -
                                                   host.get_bytes_after_copies(store));
      if (free_bytes > max_bytes && host.admits_bytes(store, 0, max_store_percent))
        max_bytes = free_bytes;
    }
  }
  return space;
}

void CopyAdmission::visit_copies(absl::FunctionRef<void(VolumeId, const Copy&)> visit) const {
  for (const auto& [volume, entry] : entries_) {
    for (const Copy& copy : entry.copies) visit(volume, copy);
  }
}

int CopyAdmission::sum_shares(const SharesByName& table, const std::string& name,
                              proto::CopyPurpose purpose) {
  const auto found = table.find(name);
  if (found == table.end()) return 0;
  return std::reduce(found->second.begin(), found->second.begin() + purpose + 1);
}

bool CopyAdmission::is_within_limit(const SharesByName& table, const std::string& name,
                                    proto::CopyPurpose purpose, int added_shares, int limit) {
  return sum_shares(table, name, purpose) + added_shares <= limit * kSharesPerCopy;
}

std::vector<CopyAdmission::Charge> CopyAdmission::list_charges(const std::vector<Copy>& copies) {
  std::vector<Charge> charges;
  for (const Copy& copy : copies) {
    if (copy.sources.empty()) continue;
    charges.push_back({&target_hosts_, copy.target->name, copy.purpose, kSharesPerCopy});
    charges.push_back(
        {&target_domains_, copy.target->get_own_domain(), copy.purpose, kSharesPerCopy});
    for (const HostView* source : copy.sources) {
      charges.push_back({&source_hosts_, source->name, copy.purpose, get_source_shares(copy)});
      charges.push_back(
          {&source_domains_, source->get_own_domain(), copy.purpose, get_source_shares(copy)});
    }
  }
  return charges;
}

}  // namespace remora::placement
