# The snapshot protocol

[The store](store-snapshots.md) retains versions, but nothing created a snapshot. [docs/snapshots.md](../docs/replication.md#snapshots)
describes the result. Only the chosen options were built. The others were rejected by reading the code.

| Question | Chosen | Rejected |
|---|---|---|
| What a snapshot is | A *cut*: the owner's last sequence, or a detached volume's end. Later records carry it as their stamp. | A record in the stream. Aborts, `last_writer_id` and the libvirt hook take any sequence after a release for a write, and a detached volume would need an attachment. |
| Who records it | The placement service, for a whole group in one transaction that requires each cut's epoch | Each owner: incomplete groups need a clean-up, and a deletion needs a live owner. |
| One instant for several disks | One host holds each commit point at its cut until all are cut. | Coordination by the placement service, whose event loop would delay guests' writes |
| A hold's timeout | 10 ms, doubled up to 40 ms | Up to 320 ms, as first written. A hold also blocks a release, and so a migration's pause. |
| Deletion | Mark, store the mark on three hosts, remove | One swap, after which a recovery could revive a snapshot that a member has dropped |
| Rollback | The owner rewrites the blocks that changed | Writing over NBD, which requires the command to run on that host |
| A snapshot's retained bytes | Each version counts for the oldest snapshot that contains it, which its version alone determines | The newest one, which would tell exactly what deleting the oldest frees. It needs the next version, which a row that is patched without a read does not know. |

## A rollback of etcd deleted snapshots

Members drop the cuts that the record omits, up to `snapshots_decided_through`. So absence was taken for proof of deletion. After an unnoticed
rollback of etcd, the first version lost an acknowledged snapshot in four ways. Only the first was known.

| Way | Rule |
|---|---|
| A later creation raises `snapshots_decided_through`. | A quorum of witnesses confirms the list before any change. |
| The owner takes the snapshot for an unused cut. | It needs reports of its own `snapshots_version` from such a quorum. |
| Any swap replaces the members' stored record, so a recovery omits the snapshot. | A stored record keeps the higher version. |
| A takeover writes without the stamp. | Members refuse a claim with a lower version. |

Tombstones in the record, kept until every member has applied them, were the alternative. They need no extra round trip, but a dead member lets them grow, and
they do not address the last two ways.

The third rule must not hold across a takeover. An unconfirmed snapshot that one member has stored would otherwise return in a recovery, although
the later epoch has no stamp for it and other members have overwritten its blocks. So versions compare only within one `claim_id` and generation.
`attached_hosts` is not versioned: an attach must work with one surviving member, so it has no proof, and two attaches could otherwise outrank a lost creation.

The model's first run found a counterexample in which two deletions of one snapshot, before and after the rollback, had equal records. The code was
right only because `deletion_id` is random, which the model had omitted. It must stay random.

## Other faults found before the release

- **An id was reused** (simulator, seed 81 of the first 600). A creation whose transaction had no answer was repeated after another command had
  deleted its snapshot. The id, derived from the request, then named other content. Ids are now random, and a request finds its snapshots by `request_id`.
- **A detached volume's snapshot could be unreadable** (a model reviewer's seed). Its sequence is the release, which members may keep in their tails, and
  no owner sends a commit point. A member now commits its tail when it stores the record, and reads etcd when it is asked for a snapshot that it lacks.
- A protobuf `map` in a reply made simulations nondeterministic, because its encoding follows addresses.
- Without a write, a sequence can be cut again. So `snapshots_decided_through` stays below it, and the owner raises it later.
- A fill that divides a block's versions continues after the last one sent, not at the next one listed: another source may have
  a lower version of that interval.

## Checks

`model/snapshots.pml` has 5.1 million states, and a violation without each of its six rules. 9,000 simulator seeds with snapshots passed.
They create, read and delete snapshots, but neither attach nor roll back: `test_snapshot_model.py` does that on real daemons, with restarts as the only fault.

Each of the nine mutations fails its scenario with every seed. The group's scenario first used random network outliers, and passed without the hold in
all three variants. It now stalls the link between the two owners. PostgreSQL recovers from a snapshot of its two disks under pgbench (`test_database_backup.py`).

## Measurements

`bench.snapshots` on 8 cores of a shared machine, with five hosts on tmpfs, so no figure includes a device's sync. Median and range of three runs.

| Measure | Target | Result |
|---|---|---|
| `snapshot create` at 1 GiB: median; maximum of 20 | 100 ms | 24 ms (23 to 25); 32 ms (30 to 39) |
| The same at 16 TiB | 100 ms | 20 ms (16 to 26); 25 ms (22 to 30) |
| Longest write at 20,000/s around `volume show`, median of 20 | | 1.7 ms (1.3 to 2.4) |
| The same around a snapshot of one disk | 2 ms | 2.1 ms (2.0 to 2.4) |
| The same for two disks on two hosts | 2 ms | 2.6 ms (2.0 to 2.7) |

The 2 ms are narrowly missed, where the control alone takes 1.7. The worst of the 20 was 4 to 11 ms with snapshots, and 4 to 15 ms without.
A single disk's cut delays no write by design, and a group's by one round trip. Each member also logs the record once. Their shares were not measured.
The first version of this row reported the maximum of 3 s, which measured only the machine's stalls: 152 ms without snapshots.

The drain rows gave no usable ratio. Other load put the p99 *before* the drain between 2 and 390 ms, in both variants. The copy took about
twice as long with 32 snapshots, which doubled its bytes. Volumes without snapshots were [measured only in the store](store-snapshots.md#cost).

## Abandoned verifications

`volume verify` makes one pass of up to 256 ranges for each snapshot, and nothing cancelled a verification whose caller had gone. In one of 57,000 seeds,
34 abandoned ones of a volume with five snapshots were followed by timeouts of every later one for 190 s. A new verification now cancels the earlier one
of its volume. Coarser ranges for snapshots are untried.
