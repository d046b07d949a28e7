# Assumptions about other software

## Problem

The simulator replaces etcd, RocksDB, the kernel and QEMU by models, so it cannot find a mistake that a
model shares with the code. Each assumption was therefore read against the source of the version that
Debian 12 ships, and against the fixes that upstream made later. The later fixes were the best source:
they list what the shipped version gets wrong.

## Mismatches

| Assumption | Source | What is true | Change |
|---|---|---|---|
| An iterator that ends with an OK status has visited every row. | RocksDB 7.8.3 `MergingIterator::SkipNextDeleted`; fix 11782 | It drops the error of the first block of a sorted run's later file. With one flipped byte, a scan returned 145 of 400 rows and OK. A map above 512 MiB would open without some chunk summaries or live-block counts. Compactions are unaffected in this version. | Scans ignore range deletions, which avoids that code. A format recreates the database, and an old tombstone is compacted away. |
| An old range tombstone is always in a table whose smallest key is empty. | A test with RocksDB 7.8.3 | The leveled compaction of 0.1.0 splits a tombstone, and can drop its first part alone. Scans then returned 24 of 40 cleared rows. | The tables' `num_range_deletions` is checked too. |
| A ring without an in-flight record can resume at its used index. | QEMU 7.2 `vmstate_vhost_user_blk`, `vhost_virtqueue_stop` | A migration finishes while the daemon is down, and leaves the record behind. A real guest's write never completed, and it logged `id 1 is not a head`: a freed descriptor had run again. | The ring is marked while it is out of order, and then refused. See below. |
| Any error of a disk request means a failed device. | Linux 6.1 `io_rw_should_reissue`, `io_rw_done`; QEMU `block/io_uring.c` | `EAGAIN` and `EINTR` reach the completion queue. | They are repeated. No test provokes them. |
| `log` is the device that it was before. | open(2) | A mounted device was formatted, a dangling link got a file, and two devices that exchanged names were both formatted. | `O_EXCL`, no `O_CREAT`, and parts of different stores are refused. |
| A file of the right size was preallocated. | | A crash during the first start left it sparse for good. | A temporary name, then `link`; overlayfs lacks `O_TMPFILE` before Linux 6.10. The free space is checked first. |
| etcd's status codes mean what remora's do. | etcd 3.4.23 `rpctypes/error.go`, `quotaApplierV3` | A corruption alarm is `DATA_LOSS`, and the transaction that exceeds the quota is applied and fails. No caller was found to act wrongly, but the simulator never returns these. | They become `kUnavailable`. |
| An etcd that answers reads works. | `applierV3Capped`, `EtcdServer.Txn` | Under an alarm, reads and lease renewals succeed, so no alert fired. | The metric's probe is a write that never applies. |
| A watch reports a compaction. | `watcherGroup.chooseAll`; fix 17555 | Before 3.4.31, a watcher with a full channel skips the events silently. 96 suspended `etcdctl watch` processes did not reproduce it. | A watch is reopened after its process was suspended. |
| "etcd 3.4 or later" is safe. | etcd's changelogs | Before 3.4.21 and 3.5.5 a single member can lose an acknowledged write. | The manual names etcd's recommended minimum. |

### A lost in-flight record

| Option | Why or why not |
|---|---|
| Complete in order | The used index then suffices, but reads wait behind writes. |
| The same, only while the dirty log is on | Slows every migration, and misses a crash before the log starts. |
| Keep the unfinished heads in the used ring's free slots | Would recover the queue. But the last element and the index are two stores, and a crash between them is ambiguous. |
| Infer it from a non-empty ring at the destination | A guest may add requests before its rings start. |
| **A mark, in the notification field that the driver must ignore** | Kept. One more store to the used ring per batch. A marked queue halts until the guest is reset. With event indexes it breaks the rule that the device keeps `flags` at 0. |

## Assumptions that hold

| Software | Checked | Source |
|---|---|---|
| etcd | Each branch of a transaction has at most 128 operations. A read-only one is linearizable, because its failure branch has ranges. A comparison with -1 fails for an absent key. A watch survives its half-close, and a revision is not split across responses. Events that go back in time (before 3.4.25) are filtered. No safety rule rests on a lease. | 3.4.23 `v3_server.go`, `apply.go`, `watchable_store.go` |
| RocksDB | The wrong result for a repeated key in `MultiGet` (fix 12295) needs a read error, which fails the whole lookup here. The flush order bug of 7.9.0 needs more than two memtables. | `HISTORY.md` up to 11.4 |
| io_uring | Short transfers continue, 512 requests cannot overflow the completion queue, and destruction waits for the kernel. Rings do not count against `RLIMIT_MEMLOCK`. | Linux 6.1.176 `io_uring/` |
| File system | A failed write or sync is never retried. `mkdir` is not synced by itself; a later sync below it covers that on ext4 and XFS, which the manual now names. Punching a hole in a device needs write-zeroes. | `block/fops.c`; a run on 6.1, below |
| OpenSSL | Keys change every 2^16 records. The BIO never writes partly, so `SSL_key_update` cannot find a pending write. `SSL_get_error`, which a stale error queue misleads, follows only the handshake, which clears the queue. | 3.0.20 `ssl_lib.c`, `statem.c` |
| intel-ipsec-mb | The header aligns the GCM key only if `LINUX` is defined; the provider aligns it itself. | 1.3's header; later release notes |
| NBD | `CAN_MULTI_CONN`, `FLUSH` and `FAST_ZERO` hold. `NO_HOLE` asks that later writes not fail for space; they wait instead. | nbd 3.24 `proto.md` |
| vhost-user | A reset frees the in-flight region. | QEMU 7.2 `vhost-user-blk.c` |

## Runs

All on a busy 32-core VM.

| Run | Result |
|---|---|
| 62 integration tests that concern etcd, and `etcd_test`, on etcd 3.4.16 and 3.5.16 | All pass. 3.6 was not tried. |
| Three members of 3.4.16, 3.4.23 and 3.5.16 under a checked load; the leader is lost three times each, just before an unprepared migration | No wrong read and no freeze. Killed: the migration takes 1.0 to 1.9 s. Paused: 3.1 to 7.8 s, and in eight of nine cases a command times out and succeeds when repeated. |
| Debian's Linux 6.1, with 4,096-byte sectors | The disk and map tests pass on XFS and ext4. A cluster with a raw device survives a crash of all hosts, and refuses a mounted device. |
| A minimal Debian 12 root, an unprivileged user with `sudo`, a clone by URL | `demo.sh`, `package.sh` and `test.sh lint unit` pass. The first build took 9 minutes with 6 jobs. |
| The package in three such roots, set up as in the manual, with each unit's command run by hand | A Debian image is imported, boots through SeaBIOS over NBD, and then runs from vhost-user-blk. |

The manual's QEMU command had no console, and it stopped at `Booting from Hard Disk`. The first guess was
a fault in the backend, which no firmware had used before. But qemu-storage-daemon stops there too. Under
software emulation, QEMU does not see the backend load the second boot sector over the first, and runs
its old translation: `-d in_asm` shows one translation of address 0x7c00 instead of two. With a single
boot sector, SeaBIOS loads the kernel through vhost-user-blk.
