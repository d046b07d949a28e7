# Review of the safety rules of 0.4.0

A model that wrote none of the code reviewed the tests that changed since 0.3.0, read the new rules, and
ran every mutation.

## Changed tests

| Change | Verdict |
|---|---|
| Boot scenarios expect a store's failure instead of a failed start | Stricter: they name the cause. |
| The simulated operator readmits or discards stores by command | It acts only on the message about a recovery that missed the store. The forced discard is limited to damaged stores. |
| `ClaimDoesNotUndoAMigration` migrates before the claim's deadline | Needed: the deadline would hide the rule. The late case has its own test. |
| The durability checker has no chunk limit | As strict: its last entry stands for every added chunk. |
| The store's model accepts a superset of the data chunks | It still compares them exactly at the end. |
| The coverage model accepts runs that are not maximal | Each chunk's content is still compared. |
| `FillThatMissesAResizeCopiesTheNewChunks` resets a connection | Stricter: the write is now really missed. |
| The test of a host on version 0.1.0 is deleted | So is the feature. |
| Integration tests wait for log lines, pass `--force`, or shorten the replacement delay | Each follows an intended change. |

The limits of `check_sharing` were fitted to the results, but they reject both trivial policies (simulated, seed 1):

| Policy | Share of the rate alone; limit 88% | The quiet volume's p99; limits 2.25x, 2.8x, 1.5x |
|---|---|---|
| No window | 99% | 6.1x, 19x, 5.8x |
| Always the minimum window | 25%, 56%, 47% | 1.2x, 1.5x, 1.0x |

Seeds 9 to 16 pass too. So the test detects regressions, and does not show that the targets are met.

**Scenarios ignored the seed's latencies.** The network and disk options were applied only when random
faults started, which no scenario does. They now apply from the start, and no safety scenario failed. The sharing
test had asked for a network of 20 to 40 µs and run on the default of 20 to 100 µs, which it now states. On the
faster network, the fast device's p99 rises from 135 to 472 µs, or 3.5x.

## Faults

I crossed seven commands with nine faults that outlast them, and looked for a change of owner after the
command had failed. One cause appeared: an owner that cannot reach etcd resends a preparation without a limit.
A failed abort therefore took the volume from the destination 20 s later, and a failed migration left a preparation.
The owner now cancels a preparation that is recorded after its deadline. Ending the resends would not do,
because the owner must learn whether its swap was applied.

The model found that a seal passed without any reply if the record counted only two members. With a current
record that is safe, but a former owner opened an epoch on a restored one. A seal now needs one counted reply.

A seed found that a rebuilt record can list a replica whose removal no member had stored. It used up one of the
seal's two hosts, so a takeover waited for ever. Inventories now list deletion markers. The rebuild removes such a
member only if it is the only one: a current record lacks at most one removal, and removing several from an
outdated record would let a stale member decide a takeover.

Reading found no other fault in exclusion, announcements, deletion markers, the erase check,
coverage, fills of several chunks, zero runs, cleaning without page reads or hedged reads. Wrong guesses:

- A concurrent resize could undo an exclusion in the owner's memory. Only the owner changes the settings of an attached volume.
- A move could apply to a new block at a reused address. A victim is not free before the checkpoint that has its moves.
- A damaged copy could prove that an orphan is redundant. Its report is complete through nothing.

These remain. All are from reading:

| Case | Result |
|---|---|
| A deleted volume's replica has no tombstone, and fewer than two of its other hosts can confirm the deletion | It is never collected. |
| etcd lacks a volume, and two listed members never created their replicas | Their answers count as deletions. Requiring a deletion marker would leak the replicas of volumes that 0.3.0 deleted. |
| An excluded member returns while etcd is down | It does not count, so writes can wait with three members reachable. |

## Mutations

Three of 80 were no longer detected, because a new mechanism hid each from its scenario:

| Rule | Hidden by | Now |
|---|---|---|
| `read_within_commit_point` | The hedged read returned before an assertion, and the next read avoids the slow member | Only the local member answers the second read. |
| `host_reports_lost_store` | The placement service abandons lost members | It stops after the claim. |
| `tombstone_waits_for_missing_store` | An unlisted replica is collected without a tombstone | The scenario checks the tombstone. |

The orphan collector had no test of its own, and no mutation covered the refusal to recreate a deleted replica.
The latter needs hosts that keep running, because a boot notices the rollback first.

After the node was split into threads, three of 87 were not detected:

| Rule | Cause | Now |
|---|---|---|
| `hand_over_own_record` | etcd's reply reaches the volume's thread one iteration later | The scenario runs that iteration first. |
| `store_identity` | Its rewritten edits failed none of 2,000 seeds | A scenario checks the new store. |
| `tombstone_waits_for_missing_store` | My rewritten edit did not remove the rule | It counts only open stores. |
