# G90: with many snapshots, `metadata recover` stops every guest and never finishes

**Found by** three independent model testers: of the limits, of backups and of OpenStack.

**Symptom.** 256 volumes had 128 snapshots each. After `sealing`, the recovery logged `request is too large` every second, and all guests waited.

**Cause.** A transaction had 128 keys of any size. Snapshots grow a record from 0.5 to 15 KB, so that exceeded etcd's 1.5 MiB.
The simulated etcd limited only the number of operations.

**Fix.** A transaction also ends at 512 KiB (`metadata/transaction_size.h`). The survey and `--dry-run` fail if a single value cannot fit
a request, so the recovery does not seal what etcd would refuse. The simulated etcd enforces the request size.

The same mistake elsewhere:

| Message | Change |
|---|---|
| A batch of swaps | [G91](G91-batch-exceeds-request-size.md) |
| An inventory | [G92](G92-inventory-exceeds-frame-size.md) |
| A page of a watch's snapshot, which backups and recoveries read too | It had up to 16,000 keys, or 240 MB, and a timeout of 3 s restarted the whole snapshot. etcd has no limit in bytes, so the key count now follows from the previous page's sizes, for 8 MiB. A page that times out is requested again with an eighth of the keys. |
| A backup above 2 GiB | Protocol Buffers serializes such a message as an empty one. The command now fails, and keeps the earlier backup. etcd's default quota is 2 GiB too. |

| Rejected | Why |
|---|---|
| Split a transaction that etcd refuses | A second mechanism, which depends on the text of etcd's error. Only an etcd configured below a third of its default would need it. |
| A limit just below 1.5 MiB | Eight such transactions in flight must finish within the timeout of 3 s. |

**Cost.** More transactions, only where records average over 4 KiB.

**The quota.** A recovery writes a new revision of every record. The [limit on snapshots and the compactions](../etcd-history.md) leave room for that in the
default quota. The survey cannot check a smaller one, which etcd 3.4 does not report.
`SealsNothingIfTheRecordsExceedTheQuotaOfEtcd` is an expected failure.

**Tests.** `WritesRecordsThatExceedOneRequest`, `SealsNothingIfEtcdCannotStoreARecord`, `BoundsAPageInKeysAndInBytes`, and
`AcceptsATransactionOfTheEstimatedMaximumSize` against a real etcd. No test builds a backup of 2 GiB.
