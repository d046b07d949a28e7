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

absl::Status mention_growths(const HostTable& hosts, const proto::VolumeRecord& record,
                             const absl::Status& error) {
  uint64_t max_bytes = 0;
  for (const auto& [store, bytes] :
       hosts.get_growths().compute_pending_bytes(hosts, VolumeId(record.id())))
    max_bytes = std::max(max_bytes, bytes);
  if (max_bytes == 0) return error;
  return {error.code(),
          fmt::format(
              "{}; running flattens, imports and rollbacks have reserved up to {} MiB of a store",
              std::string(error.message()), divide_rounding_up(max_bytes, kMiB))};
}

// Returns the least loaded store of `host` that admits a new copy of `data_bytes`, or null.
const StoreView* choose_copy_store(const HostView& host, uint64_t data_bytes,
                                   GrowthAccount::StoreBytes& pending_bytes) {
  std::vector<StoreId> excluded_stores;
  for (const StoreView& store : host.stores) {
    if (!host.admits_bytes(store, data_bytes + pending_bytes[store.id], kMaxFillPercent))
      excluded_stores.push_back(store.id);
  }
  return host.choose_store(data_bytes, kMaxFillPercent, excluded_stores);
}

// A spare normally holds no data, so its weight only breaks ties. Otherwise hosts with few spares
// would receive more copies than the others, and fill first.
const HostView* find_copy_host(const HostTable& hosts, const DomainSet& excluded_domains,
                               HostPredicate predicate) {
  return hosts.find_least_loaded_by_copies(
      excluded_domains, [&](const HostView& host) { return predicate(host) && host.has_space(); });
}

// True if stores of three hosts have space for a copy of `copy_bytes`, instead of any that they
// have. They must span three domains, or all that have a working store. Hosts that are down count
// with their last report, since the writer can wait for them.
bool do_copies_fit(const HostTable& hosts, const proto::VolumeRecord& record, uint64_t copy_bytes) {
  DomainSet working_domains;
  DomainSet domains;
  int host_count = 0;
  const VolumeId volume(record.id());
  auto pending_bytes = hosts.get_growths().compute_pending_bytes(hosts, volume);
  for (const auto& [name, host] : hosts.get_hosts()) {
    for (const StoreView& store : host.stores) {
      if (store.is_failed) continue;
      working_domains.insert(host.domain);
      uint64_t other_bytes = host.get_bytes_after_copies(store) + pending_bytes[store.id];
      const auto own_copy = host.reservations.find(volume);
      if (own_copy != host.reservations.end() && own_copy->second.store == store.id)
        other_bytes -= host.get_unfilled_bytes(own_copy->second);
      for (const proto::Member& member : record.members()) {
        if (StoreId(member.store_id()) != store.id) continue;
        other_bytes -=
            std::min(other_bytes, host.get_replica_bytes(ReplicaId(member.replica_id())));
      }
      if (other_bytes + copy_bytes > store.copy_limit_bytes) continue;
      domains.insert(host.domain);
      ++host_count;
      break;
    }
  }
  return host_count >= kCopyCount &&
         (std::ssize(domains) >= kCopyCount || domains.size() == working_domains.size());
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
  GrowthAccount::StoreBytes pending_bytes;
  if (data_bytes != 0) pending_bytes = hosts.get_growths().compute_pending_bytes(hosts);
  if (first_host != nullptr &&
      choose_copy_store(*first_host, data_bytes, pending_bytes) == nullptr) {
    return mention_growths(
        hosts, {},
        make_space_error(data_bytes, fmt::format("no store of host '{}'", first_host->name)));
  }
  std::vector<Addition> members;
  HostList member_hosts;
  DomainUsage domains;
  for (int index = 0; index < kCopyCount + kSpareCount; ++index) {
    const auto find_host = [&](HostPredicate is_in_zone) {
      if (index == 0 && first_host != nullptr) return first_host;
      const auto accepts_copy = [&](const HostView& candidate) {
        return is_in_zone(candidate) &&
               (data_bytes == 0 ||
                choose_copy_store(candidate, data_bytes, pending_bytes) != nullptr);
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
    const StoreView* store = index < kCopyCount
                                 ? choose_copy_store(*host, data_bytes, pending_bytes)
                                 : host->choose_store(0, kMaxFillPercent);
    members.push_back({host, store->id, index < kCopyCount ? proto::ROLE_FULL : proto::ROLE_SPARE});
  }
  if (std::ssize(members) < kCopyCount) {
    if (data_bytes != 0 && plan_initial_members(hosts, first_host, spreads_over_zones).ok())
      return mention_growths(hosts, {}, make_third_copy_error(data_bytes));
    return absl::FailedPreconditionError(
        fmt::format("a volume needs three hosts in distinct domains that are up, not draining and "
                    "below {}% full; found {}",
                    kAdmissionPercent, members.size()));
  }
  return members;
}

absl::Status check_restore_fits(const HostTable& hosts, const proto::VolumeRecord& record,
                                uint64_t kept_bytes, uint64_t data_bytes) {
  if (data_bytes == 0 || do_copies_fit(hosts, record, kept_bytes + data_bytes))
    return absl::OkStatus();
  if (kept_bytes == 0) return mention_growths(hosts, record, make_third_copy_error(data_bytes));
  return mention_growths(
      hosts, record,
      make_space_error(
          data_bytes,
          fmt::format("beside the {} MiB of volume '{}' and its snapshots no store in a "
                      "third domain",
                      divide_rounding_up(kept_bytes, kMiB), record.name())));
}

absl::Status check_growth_fits(const HostTable& hosts, const proto::VolumeRecord& record,
                               const char* operation, uint64_t kept_bytes, uint64_t data_bytes) {
  if (data_bytes == 0 || do_copies_fit(hosts, record, kept_bytes + data_bytes))
    return absl::OkStatus();
  return mention_growths(hosts, record,
                         absl::ResourceExhaustedError(
                             fmt::format("{} adds up to {} MiB to the {} MiB of volume '{}', for "
                                         "which no store in a third domain has "
                                         "space; delete volumes or snapshots, or add capacity",
                                         operation, divide_rounding_up(data_bytes, kMiB),
                                         divide_rounding_up(kept_bytes, kMiB), record.name())));
}

uint64_t get_copy_bytes(const HostTable& hosts, const proto::VolumeRecord& record) {
  uint64_t bytes = 0;
  for (const proto::Member& member : record.members()) {
    bytes = std::max(
        bytes, hosts.get_host(member.host()).get_replica_bytes(ReplicaId(member.replica_id())));
  }
  return bytes;
}

}  // namespace remora::placement
