#include "placement/planning/initial_members.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace remora::placement {
namespace {

// A spare normally holds no data, so its weight only breaks ties. Otherwise hosts with few spares
// would receive more copies than the others, and fill first.
const HostView* find_copy_host(const HostTable& hosts, const DomainSet& excluded_domains) {
  const HostView* best_host = nullptr;
  std::pair<double, double> best_rank;
  for (const auto& [name, host] : hosts.get_hosts()) {
    if (!host.is_eligible() || excluded_domains.contains(host.domain)) continue;
    const std::pair rank(host.compute_load_without_spares(), host.load);
    if (best_host != nullptr && rank >= best_rank) continue;
    best_host = &host;
    best_rank = rank;
  }
  return best_host;
}

}  // namespace

absl::StatusOr<std::vector<Addition>> plan_initial_members(const HostTable& hosts,
                                                           const HostView* first_host) {
  if (first_host != nullptr && !first_host->is_eligible()) {
    return absl::FailedPreconditionError(fmt::format("host '{}' {}, so it accepts no new volume",
                                                     first_host->name,
                                                     first_host->describe_ineligibility()));
  }
  std::vector<Addition> members;
  DomainUsage domains;
  for (int index = 0; index < kCopyCount + kSpareCount; ++index) {
    const HostView* host = first_host;
    if (index >= kCopyCount) {
      const auto accepts_spare = [&](const HostView& candidate) {
        return candidate.has_space() &&
               std::ranges::count(members, &candidate, &Addition::host) == 0;
      };
      host = hosts.find_least_loaded(domains.used, accepts_spare);
      if (host == nullptr) host = hosts.find_least_loaded(domains.full, accepts_spare);
    } else if (index != 0 || first_host == nullptr) {
      host = find_copy_host(hosts, domains.used);
    }
    if (host == nullptr) break;
    domains.add_member(*host);
    members.push_back({host, host->choose_store(0)->id,
                       index < kCopyCount ? proto::ROLE_FULL : proto::ROLE_SPARE});
  }
  if (std::ssize(members) < kCopyCount) {
    return absl::FailedPreconditionError(
        fmt::format("a volume needs three hosts in distinct domains that are up, not draining and "
                    "below {}% full; found {}",
                    kAdmissionPercent, members.size()));
  }
  return members;
}

}  // namespace remora::placement
