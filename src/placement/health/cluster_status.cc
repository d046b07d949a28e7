#include "placement/health/cluster_status.h"

#include "metadata/clones.h"
#include "placement/health/volume_reasons.h"

namespace remora::placement {
namespace {

const char* describe_down_host(const HostView& host) {
  if (host.is_incompatible) {
    return "it runs an incompatible version of remora; run `remora-activate` on every machine";
  }
  return host.has_grant() ? "it has been down for longer than its maintenance allows"
                          : "it does not answer the placement service";
}

// A small store refuses writes long before kAdmissionPercent.
constexpr uint64_t kLowSpaceBytes = 32 * kMiB;

proto::ClusterStatus::Host describe_host(Context context, const HostView& view) {
  proto::ClusterStatus::Host host;
  host.set_name(view.name);
  host.set_domain(view.get_own_domain());
  host.set_is_up(view.is_up);
  host.set_is_draining(view.is_draining);
  host.set_is_retiring(view.is_retiring);
  host.set_maintenance(view.maintenance);
  host.set_failed_store_count(
      std::ranges::count_if(context.monitor.get_reported_state(view.name).get_stores(),
                            [](const auto& store) { return !store.failure().empty(); }));
  if (view.is_up || view.is_awaiting_poll) {
    host.set_capacity_bytes(view.get_capacity_bytes());
    host.set_live_bytes(view.get_live_bytes());
    host.set_provisioned_bytes(view.get_provisioned_bytes());
  }
  return host;
}

void add_store_conditions(const HostView& host, const proto::StoreReport& store,
                          proto::ClusterStatus& status) {
  const auto add_store_condition = [&](const ConditionType& type, std::string message) {
    proto::Condition& condition = add_condition(status, type, std::move(message));
    condition.set_host(host.name);
    condition.set_store(store.path());
  };
  const auto describe_space = [&] {
    const uint64_t percent_bytes = std::max<uint64_t>(store.capacity_bytes() / 100, 1);
    return fmt::format("{}% used and {}% provisioned; it refuses writes after {} MiB more{}",
                       store.live_bytes() / percent_bytes,
                       host.get_allocation(StoreId(store.id())).provisioned_bytes / percent_bytes,
                       store.available_bytes() / kMiB,
                       store.is_limited_by_map() ? ", because its block map lacks space: free some "
                                                   "in the file system of its data directory"
                                                 : "");
  };
  if (!store.failure().empty()) {
    add_store_condition(kStoreFailed, store.failure());
  } else if (store.is_unresponsive()) {
    add_store_condition(kStoreUnresponsive, "its device has stopped completing requests");
  } else if (store.is_file_system_full()) {
    add_store_condition(kStoreNearlyFull, "its file system is full (ENOSPC), so its writes wait");
  } else if (is_store_nearly_full(store)) {
    add_store_condition(kStoreNearlyFull, describe_space());
  } else if (store.live_bytes() * 100 > store.capacity_bytes() * kAdmissionPercent ||
             store.available_bytes() < kLowSpaceBytes) {
    add_store_condition(kStoreSpaceLow, describe_space());
  }
}

// A grant is not withdrawn when another host fails, because its host may already be going down.
// Returns true if the host can still go down without an effect on any guest.
bool check_grant(Context context, const Reconciler& reconciler, const HostView& host,
                 proto::ClusterStatus& status) {
  add_condition(status, kHostInMaintenance, "it has permission to go down").set_host(host.name);
  bool has_local_guest = has_attached_snapshot(context, host.name);
  for (const auto& [volume, record] : context.catalog.get_volumes_on(host.name)) {
    has_local_guest |= !describe_guest_on_host(context.catalog, *record, host.name).empty();
    const VolumeCondition* condition = reconciler.find_condition(volume);
    if (!host.is_up || condition == nullptr || condition->tolerates_grants) continue;
    add_condition(status, kMaintenanceUnsafe,
                  fmt::format("do not stop it: volume {} has lost another member since the grant",
                              record->name()))
        .set_host(host.name);
    return false;
  }
  return !has_local_guest;
}

// Returns the possible causes that the record shows, each after "; ".
std::string describe_blocking(const proto::VolumeRecord& record) {
  std::string text;
  if (const std::string parent = metadata::get_parent_name(record); !parent.empty())
    text += fmt::format("; it may wait for the copies of its parent {}", parent);
  if (record.attachment().has_vm() || record.successor().attachment().has_vm()) {
    text +=
        "; if its libvirt domain is migrating, run remora-activate on the host, which loses "
        "nothing";
  }
  return text;
}

// Covers every cause that no condition of the volume names, such as a bug.
void add_blocked_requests(Context context, const Reconciler& reconciler, const std::string& host,
                          proto::ClusterStatus& status) {
  std::vector<std::string> names;
  std::string advice;
  for (const VolumeId id : context.monitor.get_reported_state(host).get_blocked_volumes()) {
    const VolumeCondition* condition = reconciler.find_condition(id);
    if (condition != nullptr && condition->is_stalled()) continue;
    const VersionedVolume* volume = context.catalog.find_volume(id);
    if (names.empty() && volume != nullptr) advice = describe_blocking(volume->record);
    names.push_back(volume != nullptr ? volume->record.name() : fmt::format("{:016x}", id));
  }
  if (names.empty()) return;
  add_condition(status, kRequestsBlocked,
                fmt::format("a guest's request to volume {} (1 of {}) has waited for over 10 s{}",
                            names.front(), names.size(), advice))
      .set_host(host);
}

void add_host(Context context, const Reconciler& reconciler, const HostView& host,
              proto::ClusterStatus& status) {
  proto::ClusterStatus::Host& entry = *status.add_hosts() = describe_host(context, host);
  if (host.has_grant()) entry.set_is_safe_to_reboot(check_grant(context, reconciler, host, status));
  // A drained host is expected to go down, like one with a grant.
  const bool is_drained = host.is_draining && context.catalog.get_volumes_on(host.name).empty();
  if (host.is_up) {
    const auto age_ms = static_cast<uint32_t>((context.loop.get_time() - host.report_time) / 1ms);
    status.set_report_age_ms(std::max(status.report_age_ms(), age_ms));
  } else if (!is_drained && (!host.has_grant() || host.is_absent)) {
    add_condition(status, kHostDown, describe_down_host(host)).set_host(host.name);
  }
  for (const auto& store : context.monitor.get_reported_state(host.name).get_stores()) {
    add_store_conditions(host, store, status);
  }
  for (const auto& replica :
       context.monitor.get_reported_state(host.name).get_retained_replicas()) {
    const VersionedVolume* volume = context.catalog.find_volume(VolumeId(replica.volume_id()));
    if (replica.truncated_epoch() == 0) continue;
    add_condition(
        status, kWritesLost,
        volume == nullptr
            ? fmt::format("it has writes that the salvage of the deleted volume {:016x} lacks; "
                          "`remora metadata recover` restores that volume",
                          replica.volume_id())
            : fmt::format("it has acknowledged writes that volume {0} lacks; copy them with "
                          "`remora volume salvage {0} --lost-writes`",
                          volume->record.name()))
        .set_host(host.name);
  }
}

void add_unused_domain_groups(Context context, proto::ClusterStatus& status) {
  DomainGroups unused_groups = context.monitor.get_domain_groups();
  for (const proto::ClusterStatus::Host& host : status.hosts()) unused_groups.erase(host.domain());
  for (const auto& [domain, group] : unused_groups) {
    add_condition(
        status, kDomainGroupUnused,
        fmt::format("the domain_groups entry '{}={}' has no effect: no host is in the domain '{}'",
                    domain, group, domain));
  }
}

void add_volumes(Context context, const Reconciler& reconciler, const ConditionType& type,
                 proto::ClusterStatus& status) {
  const std::set<VolumeId>& volumes = reconciler.get_volumes_with(type);
  size_t omitted_count = volumes.size();
  for (const VolumeId volume : volumes) {
    const VolumeCondition& condition = *reconciler.find_condition(volume);
    if (!condition.is_at_risk() || status.volumes_at_risk_size() == kMaxListedVolumes) break;
    const VersionedVolume* current = context.catalog.find_volume(volume);
    if (current == nullptr) continue;
    proto::ClusterStatus::VolumeAtRisk& entry = *status.add_volumes_at_risk();
    entry.set_name(current->record.name());
    entry.set_online_copies(condition.online_copy_count);
    entry.set_is_stalled(condition.is_stalled());
    entry.set_reason(describe_condition(context, context.make_layout(current->record), condition,
                                        reconciler.get_wait_reason(volume)));
    add_condition(status, type, entry.reason()).set_volume(entry.name());
    --omitted_count;
  }
  count_conditions(status, type, omitted_count);
}

}  // namespace

proto::ClusterStatus summarize_cluster(Context context, const Reconciler& reconciler,
                                       const absl::Status& etcd_status) {
  proto::ClusterStatus status = make_healthy_status();
  if (!etcd_status.ok()) {
    add_condition(status, kEtcdUnavailable,
                  "etcd accepts no writes, so nothing is repaired, and a daemon that restarts "
                  "cannot serve its guests: " +
                      std::string(etcd_status.message()));
  }
  if (context.monitor.is_reachability_changing()) {
    add_condition(
        status, kPlanningPaused,
        "many hosts are falling silent or returning, so repairs and other copies do not start yet");
  }
  status.set_overcommit(context.overcommit.compute_ratio());
  if (const auto limit = context.overcommit.get_max_ratio()) status.set_max_overcommit(*limit);
  *status.mutable_copy_limits() = context.hosts.get_copy_limits();
  if (status.copy_limits().is_paused()) {
    add_condition(status, kCopyingPaused,
                  "repairs continue; drains, locality and balance wait for `remora copies resume`");
  }
  for (const std::string& name : context.monitor.list_hosts()) {
    add_host(context, reconciler, context.hosts.get_host(name), status);
    add_blocked_requests(context, reconciler, name, status);
    const ReportedState& reported = context.monitor.get_reported_state(name);
    if (!reported.get_core_wait().empty())
      add_condition(status, kCoreWait, reported.get_core_wait()).set_host(name);
    const std::string& failure = reported.get_etcd_failure();
    if (failure.empty() || !etcd_status.ok()) continue;
    add_condition(status, kHostWithoutEtcd,
                  "it cannot use etcd, so it can attach no volume, and its guests would wait after "
                  "a restart of its daemon: " +
                      failure)
        .set_host(name);
  }
  add_unused_domain_groups(context, status);
  std::array<size_t, proto::Severity_ARRAYSIZE> volume_counts{};
  for (const ConditionType* type : kConditionTypes) {
    add_volumes(context, reconciler, *type, status);
    volume_counts.at(type->severity) += reconciler.get_volumes_with(*type).size();
  }
  status.set_volume_count(context.catalog.get_volumes_by_name().size());
  status.set_snapshot_count(context.catalog.get_snapshot_count());
  status.set_clone_count(context.catalog.get_clone_count());
  status.set_attached_volume_count(reconciler.get_attached_volume_count());
  status.set_critical_volume_count(volume_counts[proto::SEVERITY_CRITICAL]);
  status.set_degraded_volume_count(volume_counts[proto::SEVERITY_WARNING]);
  status.set_maintenance_volume_count(volume_counts[proto::SEVERITY_INFO]);
  return status;
}

bool has_attached_snapshot(Context context, const std::string& host) {
  return !context.catalog.get_volumes_with_snapshot_on(host).empty();
}

void add_drain(proto::ClusterStatus& status, const proto::DrainStatus& drain, bool permits_reboot) {
  *status.add_drains() = drain;
  if (permits_reboot) {
    std::ranges::find(*status.mutable_hosts(), drain.host(), &proto::ClusterStatus::Host::name)
        ->set_is_safe_to_reboot(true);
  }
  if (drain.stuck_volumes().empty()) return;
  const proto::VolumeReason& first = drain.stuck_volumes(0);
  add_condition(status, kDrainStuck,
                fmt::format("its drain waits for volume {} (1 of {}): {}", first.volume(),
                            drain.stuck_volume_count(), first.reason()))
      .set_host(drain.host());
}

}  // namespace remora::placement
