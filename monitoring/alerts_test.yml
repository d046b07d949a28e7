# Run with `promtool test rules`. Each alert is absent before its time, and then fires only for the
# series that should cause it. Samples are one minute apart.
rule_files: [alerts.yml]

tests:
  - interval: 1m
    input_series:
      - {series: 'remora_volume_stalled{host="h",volume="stalled"}', values: 1x5}
      - {series: 'remora_volume_stalled{host="h",volume="restarted"}', values: 0 1 0x3}
    alert_rule_test:
      - {alertname: RemoraVolumeStalled, eval_time: 0m}
      - alertname: RemoraVolumeStalled
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, host: h, volume: stalled}
            exp_annotations:
              summary: "Writes to volume stalled on h wait."
              runbook: docs/monitoring.md#remoravolumestalled

  - interval: 1m
    input_series:
      - {series: 'remora_cluster_conditions{code="volume_stalled",instance="a"}', values: 0 2 stale}
      - {series: 'remora_cluster_conditions{code="volume_owner_down",instance="b"}', values: _ _ 2 2}
    alert_rule_test:
      - {alertname: RemoraVolumesCritical, eval_time: 1m}
      - alertname: RemoraVolumesCritical
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "Volumes with fewer than two online copies, or whose writes wait: 2."
              runbook: docs/monitoring.md#remoravolumescritical

  - interval: 1m
    input_series:
      - {series: 'remora_cluster_conditions{code="volume_degraded"}', values: 1x30}
      - {series: 'remora_cluster_conditions{code="volume_in_maintenance"}', values: 1x30}
    alert_rule_test:
      - {alertname: RemoraVolumesDegraded, eval_time: 29m}
      - alertname: RemoraVolumesDegraded
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "Volumes without three known copies in three domains: 1."
              runbook: docs/monitoring.md#remoravolumesdegraded

  - interval: 1m
    input_series:
      - {series: 'remora_volume_local{host="h",volume="remote"}', values: 0x400}
      - {series: 'remora_volume_local{host="h",volume="moved"}', values: 0x120 1x280}
    alert_rule_test:
      - {alertname: RemoraVolumeNotLocal, eval_time: 5h}
      - alertname: RemoraVolumeNotLocal
        eval_time: 6h
        exp_alerts:
          - exp_labels: {severity: warning, host: h, volume: remote}
            exp_annotations:
              summary: "Volume remote has no complete copy on h."
              runbook: docs/monitoring.md#remoravolumenotlocal

  - interval: 1m
    input_series:
      - {series: 'remora_guest_latency_seconds_bucket{host="slow",operation="write",le="0.02"}', values: 0+5800x20}
      - {series: 'remora_guest_latency_seconds_bucket{host="slow",operation="write",le="0.03"}', values: 0+6000x20}
      - {series: 'remora_guest_latency_seconds_bucket{host="slow",operation="write",le="+Inf"}', values: 0+6000x20}
      - {series: 'remora_guest_latency_seconds_count{host="slow",operation="write"}', values: 0+6000x20}
      - {series: 'remora_guest_latency_seconds_bucket{host="fast",operation="write",le="0.02"}', values: 0+5990x20}
      - {series: 'remora_guest_latency_seconds_bucket{host="fast",operation="write",le="0.03"}', values: 0+6000x20}
      - {series: 'remora_guest_latency_seconds_bucket{host="fast",operation="write",le="+Inf"}', values: 0+6000x20}
      - {series: 'remora_guest_latency_seconds_count{host="fast",operation="write"}', values: 0+6000x20}
      - {series: 'remora_guest_latency_seconds_bucket{host="idle",operation="write",le="0.02"}', values: 0+0x20}
      - {series: 'remora_guest_latency_seconds_bucket{host="idle",operation="write",le="0.03"}', values: 0+6x20}
      - {series: 'remora_guest_latency_seconds_bucket{host="idle",operation="write",le="+Inf"}', values: 0+6x20}
      - {series: 'remora_guest_latency_seconds_count{host="idle",operation="write"}', values: 0+6x20}
    alert_rule_test:
      - {alertname: RemoraLatencyHigh, eval_time: 9m}
      - alertname: RemoraLatencyHigh
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, host: slow, operation: write}
            exp_annotations:
              summary: "The p99 write latency on slow exceeds 20 ms."
              runbook: docs/monitoring.md#remoralatencyhigh

  - interval: 1m
    input_series:
      - {series: 'remora_cluster_host_condition{code="host_down",host="h"}', values: 1x2}
      - {series: 'remora_cluster_host_condition{code="host_in_maintenance",host="patched"}', values: 1x2}
    alert_rule_test:
      - {alertname: RemoraHostDown, eval_time: 1m}
      - alertname: RemoraHostDown
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, host: h}
            exp_annotations:
              summary: "Host h is down, and not in maintenance."
              runbook: docs/monitoring.md#remorahostdown

  - interval: 1m
    input_series:
      - {series: 'remora_cluster_host_condition{code="requests_blocked",host="h"}', values: 1x2}
      - {series: 'remora_cluster_host_condition{code="host_without_etcd",host="other"}', values: 1x2}
    alert_rule_test:
      - {alertname: RemoraHostWithoutEtcd, eval_time: 1m}
      - alertname: RemoraHostWithoutEtcd
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, host: other}
            exp_annotations:
              summary: "Host other cannot use etcd."
              runbook: docs/monitoring.md#remorahostwithoutetcd
      - alertname: RemoraRequestsBlocked
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, host: h}
            exp_annotations:
              summary: "A guest's request on h does not complete."
              runbook: docs/monitoring.md#remorarequestsblocked

  - interval: 1m
    input_series:
      - {series: 'remora_cluster_conditions{code="etcd_member_down"}', values: 0 1x5}
    alert_rule_test:
      - {alertname: RemoraEtcdMemberDown, eval_time: 5m}
      - alertname: RemoraEtcdMemberDown
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "A member of etcd accepts no writes."
              runbook: docs/monitoring.md#remoraetcdmemberdown

  - interval: 1m
    input_series:
      - {series: 'remora_cluster_host_condition{code="host_in_maintenance",host="h"}', values: 1x240}
      - {series: 'remora_cluster_host_condition{code="drain_stuck",host="other"}', values: 1x240}
    alert_rule_test:
      - {alertname: RemoraMaintenanceNotEnded, eval_time: 239m}
      - alertname: RemoraMaintenanceNotEnded
        eval_time: 240m
        exp_alerts:
          - exp_labels: {severity: warning, host: h}
            exp_annotations:
              summary: "Host h has been in maintenance for four hours."
              runbook: docs/monitoring.md#remoramaintenancenotended

  - interval: 1m
    input_series:
      - {series: 'remora_cluster_host_condition{code="store_unresponsive",host="h",store="/a"}', values: 1x1}
      - {series: 'remora_cluster_host_condition{code="store_space_low",host="h",store="/b"}', values: 1x1}
    alert_rule_test:
      - {alertname: RemoraStoreFailed, eval_time: 0m}
      - alertname: RemoraStoreFailed
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: warning, host: h, store: /a}
            exp_annotations:
              summary: "Store /a on h is out of service."
              runbook: docs/monitoring.md#remorastorefailed

  - interval: 1m
    input_series:
      - {series: 'remora_store_read_errors_total{host="h",store="/a"}', values: 0x9 1x5}
      - {series: 'remora_store_damaged_blocks{host="h",store="/repaired"}', values: 0 4 0x12}
    alert_rule_test:
      - {alertname: RemoraStoreErrors, eval_time: 9m}
      - alertname: RemoraStoreErrors
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning, host: h, store: /a}
            exp_annotations:
              summary: "Store /a on h has read errors or damaged blocks."
              runbook: docs/monitoring.md#remorastoreerrors

  - interval: 1m
    input_series:
      - {series: 'remora_store_damaged_blocks{host="h",store="/a"}', values: 0 4x15}
    alert_rule_test:
      - {alertname: RemoraStoreErrors, eval_time: 9m}
      - alertname: RemoraStoreErrors
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning, host: h, store: /a}
            exp_annotations:
              summary: "Store /a on h has read errors or damaged blocks."
              runbook: docs/monitoring.md#remorastoreerrors

  - interval: 1m
    input_series:
      - {series: 'remora_cluster_host_condition{code="store_nearly_full",host="h",store="/a"}', values: 1x1}
      - {series: 'remora_cluster_host_condition{code="store_space_low",host="h",store="/b"}', values: 1x1}
    alert_rule_test:
      - {alertname: RemoraStoreNearlyFull, eval_time: 0m}
      - alertname: RemoraStoreNearlyFull
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, host: h, store: /a}
            exp_annotations:
              summary: "Store /a on h will soon refuse writes."
              runbook: docs/monitoring.md#remorastorenearlyfull

  - interval: 1m
    input_series:
      - {series: 'remora_slow_members{host="a",member="slow"}', values: 2x5 stale}
      - {series: 'remora_slow_members{host="b",member="slow"}', values: _x4 1x10}
      - {series: 'remora_slow_members{host="a",member="a"}', values: 1x3 0 1x10}
    alert_rule_test:
      - {alertname: RemoraMemberSlow, eval_time: 9m}
      - alertname: RemoraMemberSlow
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, member: slow}
            exp_annotations:
              summary: "Writes to slow are far slower than to other members."
              runbook: docs/monitoring.md#remoramemberslow

  - interval: 1m
    input_series:
      - {series: 'remora_store_cleaning_pressure{host="h",store="/a"}', values: 1x30}
      - {series: 'remora_store_cleaning_pressure{host="h",store="/b"}', values: 0.5x30}
    alert_rule_test:
      - {alertname: RemoraCleaningSaturated, eval_time: 14m}
      - alertname: RemoraCleaningSaturated
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, host: h, store: /a}
            exp_annotations:
              summary: "Cleaning of store /a on h runs at full speed."
              runbook: docs/monitoring.md#remoracleaningsaturated

  - interval: 1m
    input_series:
      - {series: 'remora_store_live_bytes{host="a"}', values: 90x80}
      - {series: 'remora_store_live_bytes{host="b"}', values: 10x39 60x40}
      - {series: 'remora_store_capacity_bytes{host="a"}', values: 100x80}
      - {series: 'remora_store_capacity_bytes{host="b"}', values: 100x80}
    alert_rule_test:
      - {alertname: RemoraClusterSpaceLow, eval_time: 69m}
      - alertname: RemoraClusterSpaceLow
        eval_time: 70m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "The cluster is 75% full."
              runbook: docs/monitoring.md#remoraclusterspacelow

  - interval: 1m
    input_series:
      - {series: 'remora_cluster_host_condition{code="drain_stuck",host="h"}', values: 1x120}
      - {series: 'remora_cluster_host_condition{code="host_down",host="other"}', values: 1x120}
    alert_rule_test:
      - {alertname: RemoraDrainStuck, eval_time: 119m}
      - alertname: RemoraDrainStuck
        eval_time: 120m
        exp_alerts:
          - exp_labels: {severity: warning, host: h}
            exp_annotations:
              summary: "The drain of h waits for an operator."
              runbook: docs/monitoring.md#remoradrainstuck

  - interval: 1m
    input_series:
      - {series: 'remora_cluster_conditions{code="copying_paused"}', values: 0 1x120}
    alert_rule_test:
      - {alertname: RemoraCopyingPaused, eval_time: 120m}
      - alertname: RemoraCopyingPaused
        eval_time: 121m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "All copies but repairs are paused."
              runbook: docs/monitoring.md#remoracopyingpaused

  - interval: 1m
    input_series:
      - {series: 'remora_cluster_conditions{code="domain_group_unused"}', values: 0 1x120}
    alert_rule_test:
      - {alertname: RemoraDomainGroupUnused, eval_time: 120m}
      - alertname: RemoraDomainGroupUnused
        eval_time: 121m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "An entry of domain_groups matches no host."
              runbook: docs/monitoring.md#remoradomaingroupunused

  - interval: 1m
    input_series:
      - {series: 'remora_cluster_host_condition{code="core_wait",host="h"}', values: _ 1x15}
    alert_rule_test:
      - {alertname: RemoraCoreWait, eval_time: 15m}
      - alertname: RemoraCoreWait
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, host: h}
            exp_annotations:
              summary: "An I/O thread of h waits for a core."
              runbook: docs/monitoring.md#remoracorewait

  - interval: 1m
    input_series:
      - {series: 'remora_placement_leader{instance="a"}', values: 1 1 1 stale}
      - {series: 'remora_placement_leader{instance="b"}', values: 0x5}
    alert_rule_test:
      - {alertname: RemoraNoLeader, eval_time: 3m}
      - alertname: RemoraNoLeader
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "No placement instance leads."
              runbook: docs/monitoring.md#remoranoleader

  - interval: 1m
    input_series:
      - {series: 'remora_placement_etcd_up{instance="a"}', values: 1 0 0}
    alert_rule_test:
      - {alertname: RemoraEtcdUnreachable, eval_time: 1m}
      - alertname: RemoraEtcdUnreachable
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations:
              summary: "The placement instance a cannot write to etcd."
              runbook: docs/monitoring.md#remoraetcdunreachable

  - interval: 1m
    input_series:
      - {series: 'remora_certificate_expiry_timestamp_seconds{instance="a",path="/h.crt"}', values: 2592570x20}
      - {series: 'remora_certificate_expiry_timestamp_seconds{instance="a",path="/ca.crt"}', values: 9000000x20}
    alert_rule_test:
      - {alertname: RemoraCertificateExpiring, eval_time: 14m}
      - alertname: RemoraCertificateExpiring
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, path: /h.crt}
            exp_annotations:
              summary: "Certificate /h.crt of a expires within 30 days."
              runbook: docs/monitoring.md#remoracertificateexpiring

  - interval: 1m
    input_series:
      - {series: 'up{job="remora-node",instance="a"}', values: 0x70}
      - {series: 'up{job="other",instance="b"}', values: 0x70}
    alert_rule_test:
      - {alertname: RemoraScrapeFailing, eval_time: 59m}
      - alertname: RemoraScrapeFailing
        eval_time: 1h
        exp_alerts:
          - exp_labels: {severity: warning, job: remora-node, instance: a}
            exp_annotations:
              summary: "Prometheus cannot scrape a."
              runbook: docs/monitoring.md#remorascrapefailing

  - interval: 1m
    input_series:
      - {series: 'remora_placement_metadata_frozen{instance="a"}', values: 0 1 1}
    alert_rule_test:
      - {alertname: RemoraMetadataFrozen, eval_time: 1m}
      - alertname: RemoraMetadataFrozen
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "etcd has lost data, and the metadata is frozen until it is recovered."
              runbook: docs/monitoring.md#remorametadatafrozen

  - interval: 1m
    input_series:
      - {series: 'remora_cluster_host_condition{code="store_space_low",host="h",store="/a"}', values: 1x30}
      - {series: 'remora_cluster_host_condition{code="store_failed",host="h",store="/b"}', values: 1x30}
    alert_rule_test:
      - {alertname: RemoraStoreSpaceLow, eval_time: 29m}
      - alertname: RemoraStoreSpaceLow
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, host: h, store: /a}
            exp_annotations:
              summary: "Store /a on h stays over 80% full."
              runbook: docs/monitoring.md#remorastorespacelow

  - interval: 1m
    input_series:
      - {series: 'remora_cluster_host_condition{code="maintenance_unsafe",host="h"}', values: 1x1}
      - {series: 'remora_cluster_host_condition{code="host_in_maintenance",host="other"}', values: 1x1}
    alert_rule_test:
      - {alertname: RemoraMaintenanceUnsafe, eval_time: 0m}
      - alertname: RemoraMaintenanceUnsafe
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: warning, host: h}
            exp_annotations:
              summary: "Host h has a grant, but must not go down now."
              runbook: docs/monitoring.md#remoramaintenanceunsafe

  - interval: 1m
    input_series:
      - {series: 'remora_cluster_host_condition{code="writes_lost",host="h"}', values: 1x1}
      - {series: 'remora_cluster_host_condition{code="host_down",host="other"}', values: 1x1}
    alert_rule_test:
      - alertname: RemoraWritesLost
        eval_time: 0m
        exp_alerts:
          - exp_labels: {severity: critical, host: h}
            exp_annotations:
              summary: "Host h has acknowledged writes that their volume lacks."
              runbook: docs/monitoring.md#remorawriteslost

  - interval: 1m
    input_series:
      - {series: 'remora_cluster_conditions{code="planning_paused"}', values: 1x2}
      - {series: 'remora_cluster_conditions{code="host_down"}', values: 1x2}
    alert_rule_test:
      - {alertname: RemoraPlanningPaused, eval_time: 1m}
      - alertname: RemoraPlanningPaused
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "Many hosts keep falling silent or returning."
              runbook: docs/monitoring.md#remoraplanningpaused
