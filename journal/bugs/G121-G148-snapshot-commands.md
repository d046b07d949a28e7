# G121, G148: snapshot commands filled etcd, and aborted each other

**Found by** an independent model tester of the limits.

**Symptom.** 128 snapshots of each of 2,048 volumes took etcd to its quota of 2 GiB, and every later change failed (G121). Of 127 deletions of one
volume's snapshots, 32 at a time, 75 expired (G148).

**Cause.** Each change rewrites a record of up to 16 KiB, and etcd keeps every revision for 5 to 10 minutes. Nothing bounded those bytes, nor the number of
snapshots. Concurrent deletions each read, proved and swapped the same record, and all but one began again.

**Fix.** `SnapshotQueue` runs one creation or deletion for each volume at a time, and all at 8 MiB/s. `HistoryCompactor` compacts etcd by bytes. A cluster has at
most 2^20 snapshots. [etcd-history.md](../etcd-history.md) has the options and the measurements.
The finder's script now ends with 617 MiB, after 299 s on four shared cores.
100 concurrent deletions in the simulator took 27,818 etcd requests, and now take fewer than 2,000.

**Cost.** A command can wait for others. After 2 s it is refused without effect, and the CLI repeats it.

**Tests.** `SnapshotQueueTest`, `ConcurrentDeletionsOfOneVolumeSucceed`, `ClusterAcceptsSnapshotsUpToItsLimit`, and
`CompactsTheHistoryAfterAnIntervalOfBytesAndTheRetention` against a real etcd.
