#include "placement/state/clone_index.h"

#include <algorithm>

#include "metadata/clones.h"
#include "replication/record/ownership_state.h"

namespace remora::placement {
namespace {

const std::string& get_home_host(const proto::VolumeRecord& record) {
  const auto copy = std::ranges::find(record.members(), proto::ROLE_FULL, &proto::Member::role);
  return has_guest(record) || copy == record.members().end() ? record.attachment().host()
                                                             : copy->host();
}

}  // namespace

void CloneIndex::count_volume(const proto::VolumeRecord& record, int sign) {
  if (metadata::find_required_parent(record) == nullptr) return;
  const std::string& host = get_home_host(record);
  for (const proto::Ancestor& ancestor : record.lineage().ancestors()) {
    CloneSet& clones = clones_by_ancestor_[VolumeId(ancestor.volume_id())];
    if (sign > 0) {
      clones.ids.emplace(record.id());
    } else {
      clones.ids.erase(VolumeId(record.id()));
    }
    if (record.spreads_over_zones()) clones.spread_count += sign;
    clones.counts_by_host[host] += sign;
    if (clones.counts_by_host[host] == 0) clones.counts_by_host.erase(host);
    if (clones.ids.empty()) clones_by_ancestor_.erase(VolumeId(ancestor.volume_id()));
  }
}

const CloneSet* CloneIndex::find_clones(VolumeId ancestor) const {
  const auto found = clones_by_ancestor_.find(ancestor);
  return found != clones_by_ancestor_.end() ? &found->second : nullptr;
}

}  // namespace remora::placement
