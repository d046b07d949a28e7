# The store under a full host

## Why stores that were 75% full refused writes

In `busy`, the write p99 across the drain was 29 s, and the logs said "no free space". The candidates were spares,
uneven placement, space amplification and slow cleaning. A run at `--scale 0.33` passed, because that also scales the
rates. So each store logged its counters once a second, at full size.

Live data stayed at or below 76%, and spares at or below 2%: no store was overfilled. Free segments ran out, for
two reasons, and the first hid the second.

**Background work was paced per event loop iteration.** A relocator issued one request of 128 KiB after each pause,
and a checkpoint retired 48 entries. A pause of 20 µs lasts a whole iteration, so both slowed down when the load rose.
At full pressure a store cleaned 250 to 600 MiB/s, and finished one or two checkpoints a second, which freed segments
only as their last step.

| Option | Result |
|---|---|
| Make up for each late timer | Not built: it lengthens every long iteration, also when nothing is behind. |
| Checkpoint slices that grow with the unmerged writes | The unit test still met backpressure: moves are most of the entries. |
| **Steps that grow with the pressure, slices that grow with writes and moves, and freeing first** | The drain finished in 37 s, with a p99 of 4.3 ms. That run also had the cache below. |

**The cleaner skipped the blocks of deleted replicas.** They stay live until the sweep drops their chunks, which takes
18 checkpoints for 128,000 chunks. Their segments were not freed, remained the best victims, and counted as cleaned,
which lowered the pressure. The drained host cleaned 2 to 5 GiB/s with no free segment, at 53 to 71% live data.
Dropping such a block's chunk at once would cost a checkpoint up to 129 units for each block, without a bound. So the
cleaner now moves it like any other. Four versions of the test passed without the fix, because a throttled writer
outlasted their sweeps. The fix was checked by that test and at `--scale 0.3`, not at full size.

## The store's thread

A lookup of an uncached page searches up to 32 sorted runs. CPU time per random read in the map of `host`, in µs. The
machine was overloaded, so only the figures within a column, which ran at the same time, are comparable.

| Store's thread | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| B-tree and LRU list | 56 | 32 | 33 |
| Sharded hash table with second chance | 60 | 32 | |
| And pinned filters of small runs | 43 | 29 | |
| And jemalloc 5.3 or mimalloc 2.0 | 41 and 42 | 26 and 29 | |
| **Without those, but with a cache of 256 instead of 64 MiB** | | | 2.3 |

The last row is a capacity effect: the shape's 2.5 million pages now fit. Dense volumes of that size would still miss.
For them, the thread no longer tries RocksDB's memory first while that mostly fails; this was not timed. The hash table
is for hits, where the list and the B-tree had 8% of the thread. With 16,384 shards, opening a store stalled for 9 ms in
457 page faults, so there are 4,096.

Map lookups fell from 20% to 5% of the drained host's store thread, which is now a third idle. On the other hosts
`sendmsg` has 38%. A slice of `retire_deltas` takes 40 to 74 µs on average, against a target of 50; slices have since
become smaller while the backlog is under two intervals. Its slices of 9 ms did not recur. The longest slice that was
not descheduled took 3.2 ms with 145 page faults, which cost 22 µs each on this VM, so `malloc_consolidate` was probably a
wrong guess.

With `GLIBC_TUNABLES` that keep freed heap memory and disable fastbins, the p99 was 2.7 instead of 4.3 ms. It was the
second run on a fresh VM, whose pages had been touched by then, so that proves nothing yet.

## Fills

While guests were active, the background queue admitted one extent at a time, so a slice of scattered blocks took 32
round trips to the device. A slice is now one request. The CPU time did not improve: listing, reading and writing a block
together take 2.3 to 2.8 µs in a sparse replica, and 4.2 to 4.5 µs in an aged one, including the cleaning that the copy
causes but no system call for data. Source and target share that, and 1 GiB/s allows each 3.8 µs.

## The map's threads miss their target

At 80% full with caches of 1 MiB, a write costs 56 to 61 µs, as before; the target is 30. Reading the old page takes 45%,
segment summaries 10% and compaction 11%, and no function has over 3%. jemalloc and mimalloc saved 6 to 10%. They also kept
115 instead of 60 MiB after the store had closed, so neither was adopted. Only a design that finds a block's old address
without reading its page would halve the cost. With the default caches and 16 GiB of data, the cost fell from 15 to 6.7 µs.

## Memory for deleting 48 volumes of 5 TiB

The peak of 3.6 GiB did not come from the deletion. The volumes have a block in every 48th chunk, and one written chunk
allocated the 64 summaries of its group, twice. A group now has a mask and only the written summaries. The peak is 437 MiB.

## Not tried

At 76% full, a destination's victims are 60% live. Choosing victims also by age, and separate segments for fills and for
cleaning, might lower that.
