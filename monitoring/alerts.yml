# Prometheus alert rules for one remora cluster. Each has a runbook entry in docs/monitoring.md, and
# a test in alerts_test.yml. Each condition that affects the health in `remora status` has a rule.
groups:
  - name: remora-volumes
    rules:
      - alert: RemoraVolumeStalled
        expr: remora_volume_stalled == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Writes to volume {{ $labels.volume }} on {{ $labels.host }} wait.
          runbook: docs/monitoring.md#remoravolumestalled
      - alert: RemoraVolumesCritical
        expr: sum(max by (code) (remora_cluster_conditions{code=~"volume_owner_down|volume_stalled|volume_copies_critical"})) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Volumes with fewer than two online copies, or whose writes wait: {{ $value }}."
          runbook: docs/monitoring.md#remoravolumescritical
      - alert: RemoraVolumesDegraded
        expr: sum(max by (code) (remora_cluster_conditions{code=~"volume_degraded|volume_state_unknown|volume_domain_shared"})) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Volumes without three known copies in three domains: {{ $value }}."
          runbook: docs/monitoring.md#remoravolumesdegraded
      - alert: RemoraVolumeNotLocal
        expr: remora_volume_local == 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: Volume {{ $labels.volume }} has no complete copy on {{ $labels.host }}.
          runbook: docs/monitoring.md#remoravolumenotlocal
      - alert: RemoraLatencyHigh
        expr: >-
          histogram_quantile(0.99, rate(remora_guest_latency_seconds_bucket{operation!="discard"}[5m])) > 0.02
          and rate(remora_guest_latency_seconds_count[5m]) > 10
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The p99 {{ $labels.operation }} latency on {{ $labels.host }} exceeds 20 ms.
          runbook: docs/monitoring.md#remoralatencyhigh
      - alert: RemoraMemberSlow
        expr: sum by (member) (remora_slow_members) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Writes to {{ $labels.member }} are far slower than to other members.
          runbook: docs/monitoring.md#remoramemberslow

  - name: remora-hosts
    rules:
      - alert: RemoraHostDown
        expr: max by (host) (remora_cluster_host_condition{code="host_down"})
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Host {{ $labels.host }} is down, and not in maintenance.
          runbook: docs/monitoring.md#remorahostdown
      - alert: RemoraRequestsBlocked
        expr: max by (host) (remora_cluster_host_condition{code="requests_blocked"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A guest's request on {{ $labels.host }} does not complete.
          runbook: docs/monitoring.md#remorarequestsblocked
      - alert: RemoraHostWithoutEtcd
        expr: max by (host) (remora_cluster_host_condition{code="host_without_etcd"})
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Host {{ $labels.host }} cannot use etcd.
          runbook: docs/monitoring.md#remorahostwithoutetcd
      - alert: RemoraEtcdMemberDown
        expr: max(remora_cluster_conditions{code="etcd_member_down"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A member of etcd accepts no writes.
          runbook: docs/monitoring.md#remoraetcdmemberdown
      - alert: RemoraMaintenanceNotEnded
        expr: max by (host) (remora_cluster_host_condition{code="host_in_maintenance"})
        for: 4h
        labels: {severity: warning}
        annotations:
          summary: Host {{ $labels.host }} has been in maintenance for four hours.
          runbook: docs/monitoring.md#remoramaintenancenotended
      - alert: RemoraWritesLost
        expr: max by (host) (remora_cluster_host_condition{code="writes_lost"})
        labels: {severity: critical}
        annotations:
          summary: Host {{ $labels.host }} has acknowledged writes that their volume lacks.
          runbook: docs/monitoring.md#remorawriteslost
      - alert: RemoraMaintenanceUnsafe
        expr: max by (host) (remora_cluster_host_condition{code="maintenance_unsafe"})
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Host {{ $labels.host }} has a grant, but must not go down now.
          runbook: docs/monitoring.md#remoramaintenanceunsafe
      - alert: RemoraStoreFailed
        expr: max by (host, store) (remora_cluster_host_condition{code=~"store_failed|store_unresponsive"})
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Store {{ $labels.store }} on {{ $labels.host }} is out of service.
          runbook: docs/monitoring.md#remorastorefailed
      - alert: RemoraStoreErrors
        expr: increase(remora_store_read_errors_total[1h]) > 0 or min_over_time(remora_store_damaged_blocks[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Store {{ $labels.store }} on {{ $labels.host }} has read errors or damaged blocks.
          runbook: docs/monitoring.md#remorastoreerrors
      - alert: RemoraStoreNearlyFull
        expr: max by (host, store) (remora_cluster_host_condition{code="store_nearly_full"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Store {{ $labels.store }} on {{ $labels.host }} will soon refuse writes.
          runbook: docs/monitoring.md#remorastorenearlyfull
      - alert: RemoraStoreSpaceLow
        expr: max by (host, store) (remora_cluster_host_condition{code="store_space_low"})
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Store {{ $labels.store }} on {{ $labels.host }} stays over 80% full.
          runbook: docs/monitoring.md#remorastorespacelow
      - alert: RemoraCleaningSaturated
        expr: avg_over_time(remora_store_cleaning_pressure[10m]) > 0.9
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Cleaning of store {{ $labels.store }} on {{ $labels.host }} runs at full speed.
          runbook: docs/monitoring.md#remoracleaningsaturated

  - name: remora-cluster
    rules:
      - alert: RemoraClusterSpaceLow
        expr: sum(remora_store_live_bytes) / sum(remora_store_capacity_bytes) > 0.7
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The cluster is {{ $value | humanizePercentage }} full.
          runbook: docs/monitoring.md#remoraclusterspacelow
      - alert: RemoraDrainStuck
        expr: max by (host) (remora_cluster_host_condition{code="drain_stuck"})
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: The drain of {{ $labels.host }} waits for an operator.
          runbook: docs/monitoring.md#remoradrainstuck
      - alert: RemoraCopyingPaused
        expr: max(remora_cluster_conditions{code="copying_paused"}) > 0
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: All copies but repairs are paused.
          runbook: docs/monitoring.md#remoracopyingpaused
      - alert: RemoraDomainGroupUnused
        expr: max(remora_cluster_conditions{code="domain_group_unused"}) > 0
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: An entry of domain_groups matches no host.
          runbook: docs/monitoring.md#remoradomaingroupunused
      - alert: RemoraCoreWait
        expr: max by (host) (remora_cluster_host_condition{code="core_wait"})
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: An I/O thread of {{ $labels.host }} waits for a core.
          runbook: docs/monitoring.md#remoracorewait
      - alert: RemoraNoLeader
        expr: absent(remora_placement_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No placement instance leads.
          runbook: docs/monitoring.md#remoranoleader
      - alert: RemoraPlanningPaused
        expr: max(remora_cluster_conditions{code="planning_paused"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Many hosts keep falling silent or returning.
          runbook: docs/monitoring.md#remoraplanningpaused
      - alert: RemoraEtcdUnreachable
        expr: >-
          max by (instance) (remora_cluster_conditions{code="etcd_unavailable"}) > 0
          or max by (instance) (remora_placement_etcd_up) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The placement instance {{ $labels.instance }} cannot write to etcd.
          runbook: docs/monitoring.md#remoraetcdunreachable
      - alert: RemoraMetadataFrozen
        expr: max(remora_placement_metadata_frozen) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: etcd has lost data, and the metadata is frozen until it is recovered.
          runbook: docs/monitoring.md#remorametadatafrozen
      - alert: RemoraCertificateExpiring
        expr: remora_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Certificate {{ $labels.path }} of {{ $labels.instance }} expires within 30 days.
          runbook: docs/monitoring.md#remoracertificateexpiring
      - alert: RemoraScrapeFailing
        expr: up{job=~"remora-node|remora-placement"} == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Prometheus cannot scrape {{ $labels.instance }}.
          runbook: docs/monitoring.md#remorascrapefailing
