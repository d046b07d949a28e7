#include "placement/planning/initial_members.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace remora::placement {
namespace {

// A spare normally holds no data, so its weight only breaks ties. Otherwise hosts with few spares
// would receive more copies than the others, and fill first.
const HostView* find_copy_host(const HostTable& hosts, const DomainSet& excluded_domains,
                               HostPredicate predicate) {
  return hosts.find_least_loaded_by_copies(
      excluded_domains, [&](const HostView& host) { return predicate(host) && host.has_space(); });
}

}  // namespace

absl::StatusOr<std::vector<Addition>> plan_initial_members(const HostTable& hosts,
                                                           const HostView* first_host,
                                                           bool spreads_over_zones) {
  if (first_host != nullptr && !first_host->is_eligible()) {
    return absl::FailedPreconditionError(fmt::format("host '{}' {}, so it accepts no new volume",
                                                     first_host->name,
                                                     first_host->describe_ineligibility()));
  }
  std::vector<Addition> members;
  HostList member_hosts;
  DomainUsage domains;
  for (int index = 0; index < kCopyCount + kSpareCount; ++index) {
    const auto find_host = [&](HostPredicate is_in_zone) {
      if (index == 0 && first_host != nullptr) return first_host;
      if (index < kCopyCount) return find_copy_host(hosts, domains.used, is_in_zone);
      const auto accepts_spare = [&](const HostView& candidate) {
        return is_in_zone(candidate) && candidate.has_space() &&
               std::ranges::count(member_hosts, &candidate) == 0;
      };
      const HostView* host = hosts.find_least_loaded(domains.used, accepts_spare);
      return host != nullptr ? host : hosts.find_least_loaded(domains.full, accepts_spare);
    };
    const ZoneGoal zone_goal(hosts, spreads_over_zones,
                             index == 0 ? nullptr : member_hosts.front());
    const HostView* host = zone_goal.find_cheapest_host(member_hosts, find_host);
    if (host == nullptr) break;
    member_hosts.push_back(host);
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
