#include "placement/planning/zone_goal.h"

#include <algorithm>
#include <map>

#include "metadata/volume_records.h"
#include "replication/record/ownership_state.h"

namespace remora::placement {
namespace {

const HostView* find_host_of_main_zone(const HostTable& hosts, const proto::VolumeRecord& record) {
  std::map<std::string_view, int> copy_counts;
  const HostView* best_host = nullptr;
  for (const proto::Member& member : record.members()) {
    if (member.role() != proto::ROLE_FULL) continue;
    const HostView& host = hosts.get_host(member.host());
    const int copy_count = ++copy_counts[host.zone];
    if (best_host == nullptr || copy_count > copy_counts[best_host->zone]) best_host = &host;
  }
  return best_host;
}

}  // namespace

ZoneGoal::ZoneGoal(const HostTable& hosts, bool spreads_over_zones, const HostView* home_host)
    : is_spread_(hosts.has_zones() && spreads_over_zones),
      home_host_(hosts.has_zones() ? home_host : nullptr) {}

ZoneGoal ZoneGoal::make_for_volume(const HostTable& hosts, const proto::VolumeRecord& record,
                                   const CloneSet* clones) {
  if (!hosts.has_zones()) return {hosts, false, nullptr};
  if (record.spreads_over_zones() && !has_guest(record)) return {hosts, true, nullptr};
  const HostView* home_host = has_guest(record) ? &hosts.get_host(record.attachment().host())
                                                : find_host_of_main_zone(hosts, record);
  const auto is_in_other_zone = [&](const auto& entry) {
    return home_host != nullptr && hosts.get_host(entry.first).zone != home_host->zone;
  };
  const bool spreads_for_clones =
      clones != nullptr &&
      (clones->spread_count != 0 || std::ranges::any_of(clones->counts_by_host, is_in_other_zone));
  return {hosts, record.spreads_over_zones() || spreads_for_clones, home_host};
}

int ZoneGoal::get_cost(const HostView& host, const HostList& other_members) const {
  const bool is_remote = home_host_ != nullptr && home_host_->zone != host.zone;
  if (!is_spread_) return is_remote ? 1 : 0;
  const auto count = static_cast<int>(std::ranges::count_if(other_members, [&](const auto* other) {
    return other != &host && other->zone == host.zone;
  }));
  // The loss of a zone with three members stops the volume, so only the home zone should have them.
  return count + (is_remote && count >= kCopyCount - 1 ? 1 : 0);
}

int ZoneGoal::get_max_cost() const {
  if (is_spread_) return metadata::kMaxMembers;
  return home_host_ != nullptr ? 1 : 0;
}

}  // namespace remora::placement
