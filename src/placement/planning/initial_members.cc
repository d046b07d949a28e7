#include "placement/planning/initial_members.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace remora::placement {
namespace {

// Data that is known to arrive may fill a store up to its limit for copies.
constexpr uint64_t kMaxFillPercent = 100;

absl::Status make_space_error(uint64_t data_bytes, const std::string& missing_stores) {
  return absl::ResourceExhaustedError(
      fmt::format("the image has {} MiB of allocated data, for which {} has space",
                  divide_rounding_up(data_bytes, kMiB), missing_stores));
}

absl::Status make_third_copy_error(uint64_t data_bytes) {
  return make_space_error(data_bytes, "no store in a third domain");
}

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
                                                           bool spreads_over_zones,
                                                           uint64_t data_bytes) {
  if (first_host != nullptr && !first_host->is_eligible()) {
    return absl::FailedPreconditionError(fmt::format("host '{}' {}, so it accepts no new volume",
                                                     first_host->name,
                                                     first_host->describe_ineligibility()));
  }
  if (first_host != nullptr && first_host->choose_store(data_bytes, kMaxFillPercent) == nullptr)
    return make_space_error(data_bytes, fmt::format("no store of host '{}'", first_host->name));
  std::vector<Addition> members;
  HostList member_hosts;
  DomainUsage domains;
  for (int index = 0; index < kCopyCount + kSpareCount; ++index) {
    const auto find_host = [&](HostPredicate is_in_zone) {
      if (index == 0 && first_host != nullptr) return first_host;
      const auto accepts_copy = [&](const HostView& candidate) {
        return is_in_zone(candidate) &&
               (data_bytes == 0 || candidate.choose_store(data_bytes, kMaxFillPercent) != nullptr);
      };
      if (index < kCopyCount) return find_copy_host(hosts, domains.used, accepts_copy);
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
    members.push_back({host,
                       host->choose_store(index < kCopyCount ? data_bytes : 0, kMaxFillPercent)->id,
                       index < kCopyCount ? proto::ROLE_FULL : proto::ROLE_SPARE});
  }
  if (std::ssize(members) < kCopyCount) {
    if (data_bytes != 0 && plan_initial_members(hosts, first_host, spreads_over_zones).ok())
      return make_third_copy_error(data_bytes);
    return absl::FailedPreconditionError(
        fmt::format("a volume needs three hosts in distinct domains that are up, not draining and "
                    "below {}% full; found {}",
                    kAdmissionPercent, members.size()));
  }
  return members;
}

// Hosts that are down count with their last report, since the restore can wait for them.
absl::Status check_restore_fits(const HostTable& hosts, const proto::VolumeRecord& record,
                                uint64_t data_bytes) {
  if (data_bytes == 0) return absl::OkStatus();
  std::map<StoreId, uint64_t> replica_bytes;
  uint64_t kept_bytes = 0;  // Each copy also needs the data of the snapshots.
  for (const proto::Member& member : record.members()) {
    const uint64_t bytes =
        hosts.get_host(member.host()).get_replica_bytes(ReplicaId(member.replica_id()));
    replica_bytes[StoreId(member.store_id())] += bytes;
    if (!record.snapshots().empty()) kept_bytes = std::max(kept_bytes, bytes);
  }
  DomainSet domains;
  for (const auto& [name, host] : hosts.get_hosts()) {
    for (const StoreView& store : host.stores) {
      const auto replica = replica_bytes.find(store.id);
      const uint64_t own_bytes = replica == replica_bytes.end() ? 0 : replica->second;
      const uint64_t other_bytes = store.live_bytes - std::min(store.live_bytes, own_bytes);
      if (!store.is_failed && other_bytes + kept_bytes + data_bytes <= store.copy_limit_bytes)
        domains.insert(host.domain);
    }
  }
  if (std::ssize(domains) >= kCopyCount) return absl::OkStatus();
  if (kept_bytes == 0) return make_third_copy_error(data_bytes);
  return make_space_error(
      data_bytes, fmt::format("beside the {} MiB of volume '{}' and its snapshots no store in a "
                              "third domain",
                              divide_rounding_up(kept_bytes, kMiB), record.name()));
}

}  // namespace remora::placement
