#include "placement/cluster_status.h"

#include <absl/strings/str_join.h>

#include "placement/volume_reasons.h"

namespace remora::placement {
namespace {

using Risk = VolumeCondition::Risk;

proto::ClusterStatus::Host describe_host(Context context, const HostView& view) {
  proto::ClusterStatus::Host host;
  host.set_name(view.name);
  host.set_domain(view.domain);
  host.set_is_up(view.is_up);
  host.set_is_draining(view.is_draining);
  host.set_is_retiring(view.is_retiring);
  host.set_maintenance(view.maintenance);
  host.set_failed_store_count(
      std::ranges::count_if(context.monitor.get_reported_state(view.name).get_stores(),
                            [](const auto& store) { return !store.failure().empty(); }));
  host.set_capacity_bytes(view.get_capacity_bytes());
  host.set_live_bytes(view.get_live_bytes());
  return host;
}

// A drained host is expected to go down, like one with a grant.
bool is_failing(Context context, const HostView& view, const proto::ClusterStatus::Host& host) {
  const bool is_drained = view.is_draining && context.catalog.get_volumes_on(view.name).empty();
  return host.failed_store_count() != 0 ||
         (!view.is_up && !is_drained && (!view.has_grant() || view.is_absent));
}

std::string describe_risk(const VolumeLayout& layout, const std::string& wait_reason) {
  if (layout.is_stalled()) return wait_reason;  // It names the same hosts.
  std::vector<std::string> causes;
  for (const MemberView& member : layout.get_members()) {
    if (member.is_incoming() && member.is_reachable) {
      causes.push_back("copying to " + member.host->name);
    } else if (member.is_full() && !member.is_reachable) {
      causes.push_back(member.host->name + " " + member.describe_outage());
    }
  }
  if (!wait_reason.empty()) causes.push_back(wait_reason);
  return absl::StrJoin(causes, "; ");
}

void add_volumes_at_risk(Context context, const Reconciler& reconciler,
                         const std::set<VolumeId>& volumes, proto::ClusterStatus& status) {
  for (const VolumeId volume : volumes) {
    if (status.volumes_at_risk_size() == kMaxListedVolumes) return;
    const VersionedVolume* current = context.catalog.find_volume(volume);
    if (current == nullptr) continue;
    const VolumeCondition& condition = reconciler.get_condition(volume);
    proto::ClusterStatus::VolumeAtRisk& entry = *status.add_volumes_at_risk();
    entry.set_name(current->record.name());
    entry.set_online_copies(condition.online_copy_count);
    entry.set_is_stalled(condition.is_stalled);
    entry.set_reason(
        describe_risk(context.make_layout(current->record), reconciler.get_wait_reason(volume)));
  }
}

}  // namespace

proto::ClusterStatus summarize_cluster(Context context, const Reconciler& reconciler) {
  proto::ClusterStatus status;
  bool has_failing_host = false;
  for (const std::string& name : context.monitor.list_hosts()) {
    const HostView& view = context.hosts.get_host(name);
    has_failing_host |=
        is_failing(context, view, *status.add_hosts() = describe_host(context, view));
  }
  status.set_attached_volume_count(reconciler.get_attached_volume_count());
  for (const auto& [risk, volumes] : reconciler.get_volumes_by_risk()) {
    status.set_volume_count(status.volume_count() + volumes.size());
    if (risk == Risk::kCritical) status.set_critical_volume_count(volumes.size());
    if (risk == Risk::kDegraded) status.set_degraded_volume_count(volumes.size());
    if (risk == Risk::kMaintenance) status.set_maintenance_volume_count(volumes.size());
    if (risk <= Risk::kDegraded) add_volumes_at_risk(context, reconciler, volumes, status);
  }
  status.set_health(status.critical_volume_count() != 0 ? proto::HEALTH_CRITICAL
                    : status.degraded_volume_count() != 0 || has_failing_host
                        ? proto::HEALTH_DEGRADED
                        : proto::HEALTH_OK);
  return status;
}

}  // namespace remora::placement
