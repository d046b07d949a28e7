# Real-time priority only after long waits

This continues [core-rotation.md](core-rotation.md), for [P38](bugs/P38-needless-real-time-priority.md). All figures are from five isolated 32-core AMD VMs,
with `real` at a scale of 0.35. The commit "bench: add the variants of the switch and of the migration that were compared (temporary)" has the variants as patches.

## The switch

`busy` is worse with the priority, and `real` needs it. Their I/O threads' waits for a core overlap in their sum, but not in their length. Without priority or steal, as a
percentage of the running time over two seconds; the median and the 90th percentile of one run each:

| Daemons | All waits | Waits of 1 ms or more |
|---|---|---|
| `busy`: loaded; light | 4.1, 11; 11, 13 | **0.5, 1.3; 1.0, 1.7** |
| `real`: loaded; light | 15, 22; 26, 40 | **11, 17; 14, 20** |

A short wait is an idle core's wake-up, or a poller that yields. Only a guest holds a core for a time slice.

| Rule | Runs of `busy` that took the priority | Write p99 across the drain, ms | Until all are local, s |
|---|---|---|---|
| All waits above 13% | 3 of 4 | 11, 13; seconds with steal | 33 |
| Long waits above 5%, plus the stolen share | 2 of 2 | 12; 190 with 0.5 cores of steal | 26, 21 |
| **The same at 8%, and a daemon without work ignores the idle share** | **0 of 2** | **6.2, 9.0** | **19, 20** |

I had expected the second rule to suffice. But a daemon without work took the priority below an idle share of 40%. Its threads then preempt those of the other daemons on
the machine for 2 ms, so these follow. That sequence is inferred: the last row's two changes were not timed apart.

## The migration

A migration takes 66 µs in `real`, 80 to 100 in `busy` and 100 to 200 at a host's peak. One run each, or the mean of three turns for the peak:

| Variant | `real`; with a shared generator: p99, ms | `busy`, forced to real-time | The peak, forced to real-time, with 0.6 cores of steal: 1,000 writes/s |
|---|---|---|---|
| After 2 ms, at once | 1.0; 5.5 and 6.8 earlier | 11 and 13 earlier | 194 |
| **When the thread next has no work** | 0.88; 4.6 | 7.6 | 206 |
| And at most 5% of the time | | | 212 |
| Never | | | 218 |
| No priority | 4.5 | 6.1 | 218 |

The gain is small. A thread with work waited for up to 16 ms there, and now does for 8. Later runs with a shared generator had 6.2 to 7.2, so that gain was noise.
On another VM, with 0.8 cores of steal, the peak was 236 without priority, and 201 to 214 with it, whether threads migrated at a bounded cost or never.
So the migration is not the priority's only cost. Helper threads without priority changed neither peak, and sends above 6 or 24 KiB on workers did not change one volume's.

## `real` with the final code

Every run had steal during the drain. With 0.27 and 1.2 cores the write p99 was 1.14 and 3.0 ms, and at full size with 1.6 cores 4.4. Without steal, the rule of 5% had 0.95.
So 1 ms was not confirmed for the final rule. [Later runs](where-the-time-goes.md#the-final-figures) had 1.01 to 1.07.

## What stands in the way

- **One host's peak:** [see below](#why-the-peak-fell).
- **Steal causes a backlog without any priority too.** With 5 to 6 stolen cores, `busy` fell 4 and 14 s behind; those runs' means were 0.8 and 1.9 cores. A third run, of the final code
  at a mean of 1.3, fell over 6 s behind. Once the first run's steal had ended, its backlog shrank by only 0.2 s
  each second. That equals the margin of [the delay window's](delay-window.md) guarantee over a database's rate.
- **Beside light neighbours** one volume has 89,000 to 107,000 writes/s, and 0.5.0 has 105,000 to 149,000, over 3 s. Over 15 s they had 95,000 and 102,000, in one run each.
  I infer that 0.5.0 begins with the prefill's base latency, and needs seconds to forget it. Without the window it is 135,000 instead of 93,000. A latency target of at
  least 0.8 ms gave 107,000, and was not kept: the neighbours' p99 was too noisy to show its cost.
- A thread that has migrated keeps its cores when its cpuset grows, from reading: Linux does not reveal the requested mask, so `migrate_thread()` restores the effective one.

## Why the peak fell

The commit "daemon: add the variants of the switch and of the delay window that were compared (temporary)" has these variants, and logs each sample.
Each figure is the mean of two turns of 3 s in a new cluster, on one isolated VM; those in parentheses are from a second VM. The five daemons share the VM.

| Variant | One host's peak, 1,000 writes/s | Daemons with the priority, of 5 | Cores |
|---|---|---|---|
| 0.5.0, which always has the priority | 266, 275; 253 with 0.7 cores of steal | | 16 |
| The defaults | 216, 234; 199 with that steal | 5 | 12 to 17 |
| The priority forced off | **259, 272** | 0 | 21 |
| And no real-time helper threads | 253 (280) | 0 | 21 |
| Forced on | 233, 256 (248) | 5 | 17 |
| Forced on, without migration | 239 (267) | 5 | 16 |
| A window omits its worst sample | 228, 263 (240, 223) | 1 or 2 | 15 to 18 |
| Two windows in a row | **261, 319 (293, 236)** | 0 | 21 |

So the switch is the cause, in three steps:

1. **A load starts with a burst of long waits.** Without any priority, they are up to 31% of the running time in the first 250 ms, and 0 or 1% from the third sample on.
   The same holds without real-time helpers. I infer that threads that wake together share a core until Linux spreads them.
2. **A daemon that was idle decides by the first few samples,** and keeps the priority, because the load leaves too few idle cores for a return. This step is from reading:
   four daemons already had the priority when the logged writes began, after the prefill and the reads.
3. **Its threads then delay the other daemons'** by 6 to 12%, so these follow. This step needs several daemons on one machine.

A profile with the defaults and without the priority has no single expensive function. The latter spends its five further cores in `sched_yield()`. Why the priority
is slower than in 0.5.0 even without migration is not known.

### A confirmation was rejected

Two windows cost `real` 4.1 ms before the drain, in one run, because its load starts just before that phase. So I tried a confirmation of one second:
"daemon: confirm long waits for a second before taking real-time priority (P38)". Three alternating runs each, with the steal in cores in parentheses:

| | Without it | With it | 0.5.0 |
|---|---|---|---|
| `real`: write p99 before the drain, ms | **1.0, 0.69, 0.79** | 2.3, 2.6, 3.8 | 0.82, 0.80, 0.82 |
| Across the drain | 1.04 (0.16), 1.01 (0.03), 1.07 (0.09) | 1.02 (0.03), 1.47 (0.34), 2.21 (0.74) | 1.16 (0.10), 0.90 (0.01), 0.98 (0.03) |
| One host's peak, 1,000 writes/s | Not run | **311, 219, 293** | 278, 280, 283 |

It restored the peak in two of three runs. But a database that starts on a busy host has a p99 of 4 ms for a second longer, and only one run could show that the drain
is not affected. The latency matters more than the peak, so it was reverted. Untried: take the priority at once, and give it up for a sample after a few seconds, as a probe.

### One volume beside neighbours

Two clusters for each variant, with two turns of 3 s each, and no steal:

| Variant | 1,000 writes/s | The neighbours' write p50, ms |
|---|---|---|
| 0.5.0 | 84 to 112 | 0.36 to 0.50 |
| 0.5.0, after a second of small writes that sets its base latency | 79 to 98 | 0.35 to 0.45 |
| The defaults | 81 to 98 | 0.36 to 0.47 |
| A latency target of at least 0.8 ms | 98 to 111 | 0.50 to 0.58 |
| No delay window | 121 to 135 | 0.67 to 0.69 |

With a true base latency, 0.5.0 has the same rate. Its higher figures come from a window that does not yet limit the volume, and each gain in the rate costs the neighbours'
median. So nothing was changed. Their p99 was 1.8 to 4.4 ms in all variants.
