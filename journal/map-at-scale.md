# The block map at a host's full size

## Problem

The largest map measured had 89 MiB. With 144 replicas, uniform writes cost 0.18 map bytes per byte at
14 GiB and 0.53 at 144 GiB, against a target of 0.2 at 28.8 TiB. Each write rewrote its page (up to 900
bytes), its group of chunk summaries (550) and a segment's count, and leveled compaction multiplied that.

## Options

Only the chosen one was built. The others' figures are estimates.

| Option | Why not |
|---|---|
| Keep deltas in memory until a page has several | 10 GB for 7 entries a page, and a restart must load them |
| Find garbage during compaction, without reading the old entry | At 80% full, undiscovered garbage must stay near 3%, which costs 470 bytes an update |
| Patches under leveled compaction | About 800 bytes an update |
| A hand-written LSM tree | Far less CPU, but files, a manifest, filters and crash safety of our own |
| Upper bounds instead of exact chunk versions | After a site's power loss, every catch-up scans whole maps |
| **Patches under universal compaction, and a journal for the summaries** | |

docs/store.md has the figures. They were measured together, not change by change, except for the policy:

| Sorted runs, size amplification | Bytes per update, measured at 14 and 144 GiB | Model at 7.2 and 28.8 TiB | Reads per lookup, model |
|---|---|---|---|
| 16, 25% | 127, 192 | 288, 329 | 3.4 |
| 24, 50% | 82, 135 | 232, 243 | 3.6 to 3.9 |
| **32, 50%** | | 208, 232 | 3.5 to 3.9 |

The model replays RocksDB's picker (size amplification, then size ratio, then the newest two runs) on
flushes of 30,800 updates. A run costs 23 bytes an update and 14 for each distinct page; the oldest
costs 24 a block. For the first row's two runs it gives 131 and 194 bytes. The extrapolation spans two
more decades, so it is an estimate.

Cleaning at 80% makes 2.7 updates of each write, which leaves 300 bytes for an update. With 24 runs
and a checkpoint for each interval of moved blocks, that was missed: 0.26 with one device and 0.21 with four.

## What did not improve

CPU per write fell to 1 µs where the merger's cache holds the working set. Beyond it, a lookup probes
up to 24 runs and applies patches, and costs 17 to 19 µs, against 13 to 26 before. The profile is flat:
`malloc` leads with 6%, and compaction has 10% of the process's samples.

## Opening after a crash

A 36 TiB store first took 4.5 to 5.8 s at a load average of 60 to 100. Most of that was the machine: the
same code took 1.9 to 2.4 s when it was quiet, and 37% of one profile was the VM's first touch of memory.
Reading 4,096 pages at a time instead of 512 changed nothing measurable. Accepting writes before the first
checkpoint needs a second log nonce, and is not built.

Half of the journal's entries are already in rows that were written later. Skipping them, and parsing one
journal row at a time, gave 2.41 to 2.73 s against 2.61 to 2.93 s in five alternating runs on 14 busy cores,
and a peak of 674 against 739 MiB. Three quiet runs were inconclusive: 1.66, 1.81, 3.09 against 2.32, 1.89, 2.35.

## Fewer checkpoints under cleaning

A checkpoint rewrites a 64th of the summaries whatever caused it, and cleaning causes two thirds of them at
80% full. Doubling the interval would double the replay too. Moved blocks are not replayed, so commit `330e10a`
let a large store write three intervals between checkpoints, of which one may be log. Map bytes per byte,
with chunks and interval both scaled down 64 times:

| Load | One interval | Three |
|---|---|---|
| 1,500 writes/s | 0.192, 0.157; 0.230 when the machine could not hold the rate | 0.150, 0.154; 0.168 likewise |
| Saturated, 4,000 to 9,000 writes/s | 0.130, 0.169, 0.175 | 0.121, 0.132, 0.228 |
| Saturated, four processes on 14 cores | 0.299, 0.303 | 0.372, 0.379 |

It was reverted. The best case would bring the model from 0.26 to about 0.22, still a miss. Once writes outrun
cleaning, checkpoints follow each other, down to 43 writes each, and the interval no longer matters.

## Batches of cleaning, with a reserve

Overload defeated that attempt because backpressure and continuous checkpoints began at the same level of free
space, so a saturated store settled where each segment started a checkpoint. Merely pacing them would leave the
cleaner without destinations. A large store now sets space aside for two batches, and admits writes by its free
plus cleaned segments. That count does not oscillate with the checkpoints, so neither does the delay.

Map bytes per byte at 80% full, and in parentheses the writes per checkpoint; docs/store.md has the method.
Each column's stores descend from one aged store.

| | 3.6 GiB | 36 GiB | 3.6 GiB, slow cleaner | Model, 7.2 and 28.8 TiB |
|---|---|---|---|---|
| Before | 0.169 (200) | 0.153 (247) | 0.346 (27) | 0.177, 0.244 |
| 32 runs alone | | | | 0.163, 0.225 |
| Batches alone | 0.133 (507) | 0.127 (519) | | 0.149, 0.190 |
| **Both** | 0.121 (508) | 0.128 (520) | 0.120 (483) | 0.136, 0.175 |

- At 36 GiB the first row's runs had one compaction of the whole map and the others two, which understates the gain.
- With the slow cleaner, the store also accepted 1,480 writes/s instead of 880.
- With 144 replicas instead of 16, 3.6 GiB gave 0.178 before and 0.111 with both.
- 32 runs gained nothing at 36 GiB, as the model predicts, and cost 4% more map CPU. They were chosen for the margin at full size.
- Opening 28.8 TiB after a crash took 3.17, 2.78 and 2.30 s, against 2.97, 2.53 and 2.31 s before, alternately.

The model now includes the journal: each of a run's newest 64 flushes adds 9.3 bytes for a 64th of the chunks, and
13 for each write. A run also costs 8 bytes an update, 15 a distinct block and 14 a distinct page. It is 10 to
31% above the six figures of the first two columns.

The reserve takes only segments that are free beyond the level of backpressure. A store of 0.2.0 has 22 to 34
free segments, and a fixed reserve of 36 would have refused its writes after the upgrade.

| Option, modelled with batches at 28.8 TiB | Result |
|---|---|
| Size amplification 100% | 0.185, for a third more space |
| Size ratio 30% | 0.217 |
| Merging at least 4 or 6 runs | No change |

A longer log interval would use the spare memory, but the restart has no time to spare.

## Wrong guesses

- Confining the benchmark to one core was expected to make writes outrun cleaning. It slowed both alike.
- The first benchmark reported 0.001 bytes per byte. Its disk had no latency, so the writes starved the
  checkpoint's slices, and one checkpoint absorbed millions. It now waits for each.
- A segment's cleaning requested a checkpoint within 0.5 s. On a large store that is not thin, the
  space is not needed so soon, and each checkpoint has a fixed cost.
