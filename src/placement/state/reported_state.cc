#include "placement/state/reported_state.h"

#include <ranges>
#include <utility>

namespace remora::placement {

void ReportedState::apply_report(proto::HostReport& report, ChangeCallback& on_change) {
  stores_ = report.stores();
  etcd_failure_ = report.etcd_failure();
  core_wait_ = report.core_wait();
  blocked_volumes_.clear();
  for (const uint64_t id : report.blocked_volume_ids()) blocked_volumes_.emplace(id);
  retained_replicas_.assign(report.retained_replicas().begin(), report.retained_replicas().end());
  version_ = report.version();
  update_owned_volumes(report, on_change);

  const auto previous_suspect = std::exchange(suspect_volumes_, {});
  for (const uint64_t id : report.suspect_volume_ids()) {
    suspect_volumes_.emplace(id);
    if (!previous_suspect.contains(VolumeId(id))) on_change(VolumeId(id), true);
  }
  for (const VolumeId volume : previous_suspect) {
    if (!is_suspect(volume)) on_change(volume, false);
  }
}

const proto::OwnedVolumeReport* ReportedState::find_owned_volume(VolumeId volume) const {
  const auto found = owned_volumes_.find(volume);
  return found == owned_volumes_.end() ? nullptr : &found->second.report;
}

std::vector<VolumeId> ReportedState::list_owned_volumes() const {
  const auto volumes = std::views::keys(owned_volumes_);
  return {volumes.begin(), volumes.end()};
}

void ReportedState::update_owned_volumes(proto::HostReport& report, ChangeCallback& on_change) {
  std::map<VolumeId, OwnedVolume> previous_volumes;  // Removed, unless `report` lists them.
  if (report.base_version() == 0) previous_volumes.swap(owned_volumes_);
  for (const uint64_t id : report.removed_owned_volume_ids())
    previous_volumes.insert(owned_volumes_.extract(VolumeId(id)));
  std::string encoding;
  for (proto::OwnedVolumeReport& owned : *report.mutable_owned_volumes()) {
    const VolumeId volume(owned.volume_id());
    owned.clear_read_counts();  // Otherwise each poll of a busy volume would count as a change.
    owned_volumes_.insert(previous_volumes.extract(volume));
    OwnedVolume& known = owned_volumes_[volume];
    owned.SerializeToString(&encoding);
    if (known.encoding == encoding) continue;
    known = {owned, encoding};
    on_change(volume, false);
  }
  for (const auto& [volume, owned] : previous_volumes) on_change(volume, false);
}

}  // namespace remora::placement
