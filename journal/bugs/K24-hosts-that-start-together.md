# K24: hosts that started together overloaded etcd

- **Found by** the run with 1,800 real daemons: 9% of the volumes served 139 s after a power cut.
- **Cause:** congestion collapse. Calls and handshakes timed out after a fixed 3 s and were repeated, and a slower etcd received more restore checks.
- **Fix:** timeouts that follow etcd's latency, one restore check at a time while it is slow, and earlier coalescing of the host directory. [power-cut.md](../power-cut.md) has the figures and costs.
- **Limit:** shown with 16 daemons and a limited link. [600 real hosts](../real-fleet.md#results) served all volumes after 53 s. 1,800 were not run again.
- **Tests:** `EtcdTimeoutTest`, `CallTimeoutTest`, `SendsOneRestoreCheckAtATimeWhileEtcdIsSlow`, `EtcdBurstTest`.
