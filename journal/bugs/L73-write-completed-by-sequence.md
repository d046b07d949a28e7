# L73: a returning host acknowledged writes that were never stored

- **Found by** an independent model tester of snapshots and clones.
- **Symptom:** a clone's host was cut off with 16 writes waiting, and a deputy continued the flatten. When the host returned, all 16
  succeeded, reads returned the parent's data, and `volume verify` passed.
- **Cause:** the write path completed every waiting write up to the new epoch's commit point. The deputy's copies had reused those
  sequences. An abort had the same mistake: it used the predecessor's `release_sequence`, which after a deputy includes the copies.
  That variant was found by reading, and reproduced in the simulator.
- **Fix:** the write path notes the epoch of its records, and completes them only up to that epoch's entry in the record's `ends`.
  The abort's special case is deleted. Owners keep up to 8 ends until a guest has written in a later epoch, after which no earlier
  attachment can return. Without the entry, the attachment appends the same records again, in order, before any read or other write.
- **Cost:** none in speed or format. The record of a volume that is moved without writes has up to 8 more entries, and an attach
  without a write saves one swap.
- **Mixed versions:** an upgraded host is safe beside a deputy of 0.5.0, which prunes the end. A returning host of 0.5.0 still has the bug.
- **Tests:** `WaitingWriteTest` and `PrunedEndTest`, with four mutations.

## Options

| Option | Why not |
|---|---|
| No flatten under a deputy | It leaves the completion rule wrong for the next internal writer, and a flatten would stop while the guest's host is down. |
| A new field with the guest's last end | A deputy of 0.5.0 does not set it, so the repetition is needed anyway. One field also cannot cover an epoch that opens and never serves. |
| Always repeat | A snapshot between two interrupted repetitions could see a write take effect twice. With the end, each write takes effect once. |
| Queue the doubtful writes again like the others | Discards and later writes may overtake them, so a write that a snapshot had seen could undo a later one. |

## Wrong guesses

- The simulator's check of acknowledgements should have caught this at once. It accepted any coverage of the record's sequence, even
  from a later epoch, so only a later read showed the loss, and a following write could hide it. It now rejects a reused sequence.
- The first test of the retained ends passed without them: the member on the host that is cut off also prevents the pruning, until it is replaced.
