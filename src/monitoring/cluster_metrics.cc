#include "monitoring/cluster_metrics.h"

#include "placement/control/conditions.h"
#include "placement/planning/copy_admission.h"

namespace remora::monitoring {
namespace {

using Labels = MetricSet::Labels;

void add_volume_counts(MetricSet& metrics, const proto::ClusterStatus& cluster) {
  metrics.add_gauge("cluster_volumes", "All volumes.", cluster.volume_count());
  metrics.add_gauge("cluster_overcommit_ratio",
                    "Fully written volumes and snapshots per usable capacity.",
                    cluster.overcommit());
  metrics.add_gauge("cluster_max_overcommit_ratio", "The limit of that ratio, or 0 without one.",
                    cluster.max_overcommit());
  metrics.add_gauge("cluster_snapshots", "All snapshots.", cluster.snapshot_count());
  metrics.add_gauge("cluster_clones", "Volumes that need a parent snapshot.",
                    cluster.clone_count());
  metrics.add_gauge("cluster_attached_volumes", "Volumes that a guest has attached.",
                    cluster.attached_volume_count());
  metrics.add_gauge("cluster_critical_volumes", "Volumes with a critical condition.",
                    cluster.critical_volume_count());
  metrics.add_gauge("cluster_degraded_volumes", "Volumes with a warning.",
                    cluster.degraded_volume_count());
  metrics.add_gauge("cluster_maintenance_volumes",
                    "Volumes whose third copy is on a host that is down for maintenance.",
                    cluster.maintenance_volume_count());
}

// A series for each volume would make their number unbounded, so those are only counted.
void add_conditions(MetricSet& metrics, const proto::ClusterStatus& cluster) {
  for (const auto& entry : cluster.condition_counts()) {
    metrics.add_gauge(
        "cluster_conditions", "Subjects that have the condition.", entry.count(),
        {{"code", entry.code()}, {"severity", placement::format_severity(entry.severity())}});
  }
  for (const proto::Condition& condition : cluster.conditions()) {
    if (condition.host().empty()) continue;
    metrics.add_gauge(
        "cluster_host_condition", "1 while the host or its store has the condition.", 1,
        {{"code", condition.code()}, {"host", condition.host()}, {"store", condition.store()}});
  }
}

void add_host_state(MetricSet& metrics, const proto::ClusterStatus::Host& host) {
  const Labels labels{{"host", host.name()}, {"domain", host.domain()}};
  metrics.add_gauge("cluster_host_up", "1 if the host answers the placement service.", host.is_up(),
                    labels);
  metrics.add_gauge("cluster_host_in_maintenance", "1 if the host has permission to go down.",
                    host.maintenance() == proto::MAINTENANCE_STATE_GRANTED, labels);
}

void add_copy_state(MetricSet& metrics, const proto::ClusterStatus::Copies& copies) {
  const Labels labels{{"purpose", placement::format_copy_purpose(copies.purpose())}};
  metrics.add_gauge("cluster_running_copies", "Replicas that are being filled.",
                    copies.running_count(), labels);
  metrics.add_gauge("cluster_waiting_copies", "Copies that wait for admission.",
                    copies.waiting_count(), labels);
  metrics.add_gauge("cluster_copy_remaining_bytes", "Data that running and waiting copies lack.",
                    copies.progress().remaining_bytes(), labels);
}

void add_drain_state(MetricSet& metrics, const proto::DrainStatus& drain) {
  const Labels labels{{"host", drain.host()}};
  metrics.add_gauge("cluster_drain_remaining_volumes", "Volumes with a replica on the host.",
                    drain.progress().remaining_volume_count(), labels);
  metrics.add_gauge("cluster_drain_remaining_bytes", "Data that the drain has yet to copy.",
                    drain.progress().remaining_bytes(), labels);
  metrics.add_gauge("cluster_drain_stuck_volumes", "Volumes that need an operator or another host.",
                    drain.stuck_volume_count(), labels);
}

}  // namespace

void add_cluster_metrics(MetricSet& metrics, const proto::ClusterStatus& cluster) {
  add_conditions(metrics, cluster);
  add_volume_counts(metrics, cluster);
  for (const auto& host : cluster.hosts()) add_host_state(metrics, host);
  for (const auto& copies : cluster.copies()) add_copy_state(metrics, copies);
  for (const auto& drain : cluster.drains()) add_drain_state(metrics, drain);
}

}  // namespace remora::monitoring
