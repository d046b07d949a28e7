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
| **24, 50%** | 82, 135 | 232, 243 | 3.6 to 3.9 |
| 32, 50% | | 208, 232 | 3.5 to 3.9 |

The model replays RocksDB's picker (size amplification, then size ratio, then the newest two runs) on
flushes of 30,800 updates. A run costs 23 bytes an update and 14 for each distinct page; the oldest
costs 24 a block. For the first row's two runs it gives 131 and 194 bytes. The extrapolation spans two
more decades, so it is an estimate.

Cleaning at 80% makes 2.7 updates of each write, which leaves 300 bytes for an update. That is missed
by a little with four devices. More runs would reach it, but each adds a filter probe to every lookup.

## What did not improve

CPU per write fell to 1 µs where the merger's cache holds the working set. Beyond it, a lookup probes
up to 24 runs and applies patches, and costs 17 to 19 µs, against 13 to 26 before. The profile is flat:
`malloc` leads with 6%, and compaction has 10% of the process's samples.

A crash of a 36 TiB store is recovered in about 5 s: 2 s to load the summaries and the journal, and the
rest to replay and merge up to 230 MiB of log. Reading 4,096 pages at a time instead of 512 changed
nothing measurable. Accepting writes before that merge needs a second log nonce, and is not built.

A planned restart waits for the kernel to free the old process's memory. Closing the stores while
guests still run on other members would hide that, and is not built.

## Wrong guesses

- The first benchmark reported 0.001 bytes per byte. Its disk had no latency, so the writes starved the
  checkpoint's slices, and one checkpoint absorbed millions. It now waits for each.
- A segment's cleaning requested a checkpoint within 0.5 s. On a large store that is not thin, the
  space is not needed so soon, and each checkpoint has a fixed cost.
