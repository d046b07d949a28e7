# Snapshots in the store

## Problem

Snapshots and clones need old versions of blocks, and the store kept only the highest. Members miss records, and fills
deliver old versions late, so the result must not depend on the order. Volumes without snapshots must not pay.
[docs/store.md](../docs/store.md#snapshots) describes the result. No protocol uses it yet.

## Options

Only the chosen options were built. The others were rejected by reasoning, and have no measurements.

| Question | Chosen | Rejected |
|---|---|---|
| Where old versions live | A history row beside each page | Frozen layers cost a lookup each, and late fills keep them mutable. All versions in one page slow down current reads. |
| How a snapshot read finds them | A job that reads the page, then its history | Caching history beside pages: see the first new trap |
| Who frees them | The checkpoint's job, which knows the rows and their exact work | Slices on the event loop, as for trims. The loop cannot tell a row of one entry from one of 4,096. |
| A deletion during a sweep | One more pass | Restarting the pass, which never reaches the last chunks if deletions are frequent |
| Logging a set | Parts that apply with the last one | A record for each addition and deletion, of which a crash keeps a prefix |
| When a damage mark ends | The mark stores the next higher version | Waiting for the sweep, while the replica stays damaged |
| When the format changes | When the store opens | At the first snapshot, which would need a checkpoint before a commit |

## The API, and what the protocol must do

`src/store/contract/store.h` has the contract.

| Task | Calls | Obligation |
|---|---|---|
| Create | `append()` and `commit()` of a `kSnapshot` record | `wire.cc` still rejects that kind. It is not a write: use `RecordHeader::is_write()`. Store the volume's size with the snapshot; the store does not. |
| Write | `RecordHeader::set_snapshot_stamp()` | The stamp never decreases, neither at a deletion nor with a new owner. A release record has none, so a handover must carry it. |
| Delete | `merge_snapshots()` | The set lists every undeleted snapshot up to `decided_through`, pending ones too. `decided_through` is committed. |
| Fill, source | `list_versions()`, `read_versions()`, then `get_snapshots()` | Note the coverage first. Use one listing for several slices: each call decodes all requested pages of a chunk. |
| Fill, target | `merge_snapshots()`, `write_blocks()`, `add_coverage()` | In that order, and coverage only after a chunk's last version |
| Repair | `get_damaged_versions()`, `write_damaged_block()` | `get_damaged_blocks()` includes retained versions, which a fill by `list_blocks()` never repairs |
| Read, export, diff | `read_snapshot_blocks()`, `list_snapshot_blocks()` | Check the coverage up to the snapshot |
| Clone | `BlockData::versions` | Zero means never written, unless a trim dropped the chunk. A discard has a version. |
| Space | `estimate_retained_bytes()`, `StoreUsage::retained_bytes` | Both are parts of the live bytes. Limit the number of snapshots, and refuse new ones on a nearly full store. |

Why a deletion must not lower the stamp: a member that missed both the snapshot and its deletion would drop the snapshot's
versions. It could then learn the snapshot from a stale source, and serve older data for it.

## Traps

A design review listed ten traps, of which seven concern the store. `tests/mutations/store_rules.toml` removes each guard, and
each of its 16 mutations fails its test. The guards, the model and the tests were written together, so the mutations are
the evidence that the tests can fail.

| Predicted | Finding | Mutation |
|---|---|---|
| A fill substitutes a later version | Confirmed | `read_within_interval` |
| A discard forgets pages and older zeros | Confirmed: older data reappears without an error | `discard_keeps_pages`, `retain_zero_ranges` |
| Merges drop an older version | Confirmed | `retain_late_version`, `retain_within_delta` |
| A move patches the current entry | Confirmed | `move_matches_address` |
| The scan takes an overwritten block for garbage | Loses no data, because only a checkpoint's count frees a segment. The scrub would skip the block. | `scan_overwritten_block` |
| Retiring a delta must invalidate cached history | Not sufficient; see below | `repeat_query_after_checkpoint` |
| An overwrite clears damage | Confirmed | `retained_damage_stays` |

It had missed these:

1. The database changes before the event loop learns of it. In between, a new page with an old history row lacks the
   displaced version, and the frozen delta has only its successor. Invalidation comes too late. Versions move in one
   direction, so reading the page first is enough (`read_page_before_history`).
2. A snapshot and an overwrite can commit while a listing waits for the database (`repeat_query_after_snapshot`,
   `relist_after_first_snapshot`). The first draft of the query had this bug.
3. Segment summaries before version 3 have no checksums, so the cleaner looked their blocks up in the page. It would
   never have moved a retained one (`scan_old_summary_history`).
4. `write_damaged_block()` compared with the current version, so an unavailable retained version would have left no mark.
5. An earlier release's merge operator empties rows that it cannot parse. It must therefore refuse the store before it
   opens RocksDB, which the superblock's version achieves and the map's does not. For the same reason pages keep version 3.

## Checks

- The reference model has snapshots, missed snapshot records, late fills and deletions. It passed 1,440 runs with eight
  crashes each, and 120 runs with a power loss at every write and sync.
- The stored clusters of all releases open. Release 0.4.1 refused a converted cluster with "the data file has format
  version 2", and changed the size or time of none of its 189 store files. The cluster then opened again.

## Independent test

A model tester who had not written the code read it and found two faults. Neither returned wrong data.

1. **Checkpoints starved map reads.** Each checkpoint invalidates the reads in flight, and checkpoints follow each other
   during a sweep or on a nearly full store. With simulated map reads of 30 ms, a read did not complete in 200 checkpoints.
   That affected snapshot reads and, by code that 0.4.1 has too, guests' reads of uncached pages. A checkpoint now completes
   only after the repeated reads in flight (`slow_map_read_test.cc`). Two options were rejected by reasoning: waiting for all
   reads would let them starve checkpoints, and delaying only the start of an update misses a repetition that begins during it.
2. **A read could mark an intact version as damaged.** With snapshots it matched by address, which a later version of the
   block could reuse during the lookup. It now compares the whole entry (`ReadDoesNotMarkALaterVersionThatReusesTheAddress`).

These held. The first three ran on real daemons, with stores that fafb015 had written and that were then killed. Each was
followed by a read of the volume and `volume verify`.

| Test | Runs |
|---|---|
| Conversion of aged stores, full and not, killed at nine breakpoints from the replay to the second checkpoint | 18 kills |
| Conversion on full tmpfs, ext4 and XFS, and on ext4 without `map/reserve`, killed before the superblock, before the map update and after it | 12 kills |
| Conversion with a block that is damaged on all copies and five on one, followed by overwrites and discards | 2 |
| The reference model with half of all versions zero ranges, fills up to 400 sequences late, more deletions and slow map jobs; a quarter without snapshots | 384 with eight crashes each |
| Unavailable versions, repairs, snapshot deletions and power losses during cleaning and scrubbing, with the marks compared after each operation | 150 of 3,000 operations |
| Deletion of all snapshots while the simulated file system and map are full | 1 |

The first conversion run passed without testing any crash: etcd was down, so each kill came before the store opened.
The superblock's versions after the kills revealed that.

## Cost

Without snapshots: millions of instructions of `remora-store-bench` in all threads, under cachegrind, in three runs each.

| Arguments, with `--replicas 4` | fafb015 | With this change |
|---|---|---|
| `--data 80GiB --chunk-blocks 1 --capacity 19GiB` | 422.9, 423.5, 422.9 | 413.8, 413.9, 413.5 |
| `--data 512MiB --capacity 4GiB --reads 50000 --copy` | 2,071, 2,072, 2,071 | 2,077, 2,078, 2,077 |
| `--data 1GiB --chunk-blocks 64 --capacity 96MiB --segment 528KiB --seconds 15 --rate 1500` | 1,649, 1,638, 1,658 | 1,619, 1,655, 1,654 |

With snapshots: one run each on a busy machine, of `--data 1GiB --replicas 4 --capacity 4GiB`. The last two rows add
`--snapshot-interval 2000`, which deletes snapshots so often that the sweep never ends.

| Per random write | Map threads | Store's thread | Map bytes per byte |
|---|---|---|---|
| No snapshots, 25% full | 1.8 µs | 1.9 µs | 0.015 |
| Growing to 64 snapshots, and then rotating them | 9.8 µs | 3.4 µs | 0.068 |
| Rotating 64, 72% full and cleaning | 26.9 µs | 7.2 µs | 0.173 |

## Limits

- A sweep reads all history rows of the replica, however little the deleted snapshot held.
- A difference reads every page of each chunk that was written after its base, also if that happened after its end.
  A highest version for each page would narrow both this and catch-up.
- Retained bytes are counted for each replica, not for each snapshot.
- A trim estimates the work of a chunk's history from the replica's average.

## For a page log

`PageStorage` is the only reader and writer of pages, apart from the conversion of map version 1. A replacement must never return
a page that is newer than the rows read after it, and must keep returning the old page until the batch has committed.
`patch_page()` has one caller, `move_without_page()`. `ChunkSummary` has 14 unused bits in memory, and as many on disk.
