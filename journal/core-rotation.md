# Real-time threads change their core, and are real-time only after a measured wait

This replaces the policy of [shared-cores.md](shared-cores.md), [volume-thread.md](volume-thread.md) and [closed-loop-polling.md](closed-loop-polling.md).
[P19](bugs/P19-real-time-priority.md) has the symptom, the trace and two earlier attempts. [long-waits.md](long-waits.md) has since changed the switch and the time of a migration.

## Method

`remora-bench` switched all daemons to the next variant each second, and kept a histogram for each. So a table's variants share one cluster, but each has only
**2 to 6 s** of samples, and a backlog can pass to the next. The commit "reactor: add the scheduling variants that were compared (temporary)" has both rounds as patches.

- **The shared machine:** 16 cores of an Intel VM whose other cores compiled. `real` ran at scale 0.1 and 10,000 writes/s, on 11 cores for the hosts.
- **The isolated machine:** a 32-core AMD VM, with full rates, and a steal of at most 0.3 cores. Two runs with 1 to 6 cores of steal are omitted.

Both have Linux 7.3, which packs ordinary threads onto few cores. Nothing ran on a stock kernel, or with a real QEMU. Figures are the write p99 in ms.

## Options, each alone

On the shared machine:

| Variant | `real` | With a shared generator | `busy`, reduced |
|---|---|---|---|
| Real-time priority, as in 0.5.0 | 0.61 to 0.73 | 44 to 46 | 32, 68 |
| The same without the send offload | 0.69 | 113 | 49 |
| No priority | 6.0 | 7.6 | 1.9, 1.2 |
| No priority, and polling | 4.5 | | 2.7, **0.5** |
| A budget of 50% for each thread | | 16 | |
| Priority only for the stores' threads | 2.9 | 5.1 | 4.0 |
| Real-time while it runs, ordinary while it sleeps | 4.6 | 6.6 | 1.8 |
| The same with nice -20 | 4.8 | 6.7 | |
| The same for one sleep in each millisecond | 1.6 | 10 | 2.6 |
| **Another core after each millisecond** | 0.68 to 0.77; once 18 | 3.2 to 5.1 | 2.6, 2.8 |
| The same, to a core that an ordinary thread has just found idle | 0.66 | 4.3 | 2.9 |
| The same, to one random core | 0.82 | 4.7 | |
| **Another core, and 200 µs of polling** | **0.41, 0.57** | **3.4, 3.9** | 3.3 |

On the isolated machine, with the new code. The p50 is in parentheses:

| Variant | `real` | With a shared generator | `busy` |
|---|---|---|---|
| Real-time, sleeping, no migration | 1.3 (0.42) | | |
| Migration after 1 ms | 1.1 (0.52) | 3.3 (0.72) | |
| And polling | 1.1 (0.41) | 3.3 (0.59) | 15 (2.1) |
| After 0.5 ms | | 2.9 (0.74) | |
| After 2 ms | 2.1 (0.37) | 3.8 (0.55) | |
| After 4 ms | 0.93 (0.33) | | |
| No priority, sleeping | | 4.1 (0.71) | 9.9 (0.81) |
| No priority, polling | 5.4 (0.77) | 6.8 (1.1) | 8.8 to 19 (0.57) |

Before copies became faster, `busy` had 2.2 to 3.0 there without priority, 48 with that of 0.5.0, and 5 to 38 with migration.

- **A migration costs about 0.1 ms there,** far more than on the Intel machine. Polling returns it at the median, and hardly changes the p99.
- **4 ms is too long.** On the shared machine the generator fell behind again, with 10 and 28 across the drain. At 2 ms it had 8.5 and 9.1.
- **Beside idle cores, no real-time variant matches an ordinary thread.** I had hoped that migration would make the switch unnecessary.
- Sleeping as an ordinary thread should have combined Linux's search for an idle core with the priority. It loses too many wake-ups to guests.
- I expected one random core to avoid the wait behind another real-time thread. It was worse in every pair.

## The switch

The I/O threads' waiting time as a percentage of their running time, without priority, in samples of 250 ms on the isolated machine:

| | 10th percentile | Median | 90th | Idle share, median |
|---|---|---|---|---|
| `real`, a loaded daemon | 11 | 16 | 23 | 30 |
| `real`, a daemon with only neighbours | 14 | 27 | 37 | 32 |
| `busy` | 1 | 4 | 11 | 33 |

So the idle share, which 0.5.0 used, does not separate the shapes. The ratio does, and also on a drain's destination before the database arrives.
Four consecutive samples above 10% still gave `busy` the priority for most of its drain, and a p99 of 9.7. The rule is now a mean of 13% over two seconds.
That lies between two benchmarks, and is otherwise untuned.

## Chosen

| Mechanism | Now |
|---|---|
| Priority, polling, and how long to poll | `choose_scheduling_action()`, a pure function |
| The switch by idle share | By the wait. The idle share only ends the priority, so the daemon's own polling cannot flip it. |
| A budget of 90% for each thread | Half of the cores for all threads together, the workers included |
| Pauses near the budget | Deleted |
| The send offload | Deleted |
| The load and closed-loop detectors | Inputs of the function. The second triples the rate at depth 1. |
| The balancer of volumes | Unchanged |

A real-time thread does not poll while it waits for a disk, because iomap completes direct writes on a kernel worker that is bound to the core.
That is a precaution from knowledge of the kernel; no NVMe device was measured. Neither was the preference for cores of one L3 cache.

On the shared machine, three alternating runs had a peak of 111,000 to 122,000 writes/s for one volume, against 97,000 to 109,000 with the policy of 0.5.0.
The p50 at depth 1 was 47 to 52 µs, against 37 to 50. Those builds differ in other changes too.

## What stands in the way

- **1 ms with a shared generator is out of the daemon's reach.** That generator waits for the other guests' time slices: it alone is 1.1 ms late at the 99th percentile
  when the daemons have no priority. It must get a core a second time to read the completion.
- **`real` is not safely under 1 ms.** One whole drain on the isolated machine had 1.2, with an interval of 1 ms and the faster copies that followed 0.5.0.
  The final settings ran only on the shared machine, with 0.86 and 1.2. A thread that migrated only when it has preempted another would save the 0.1 ms,
  but Linux does not tell it. The counters of `cpuidle` might, and are untried.
- **`busy` misses 2.4 ms even without priority,** since copies became faster. That was not traced. The final switch was not timed in that shape.
- Polling costs CPU time: 350 to 380 µs per write at 10,000 writes/s, against 340. It was 460 while the stores' threads polled for their disks too.
- A host that becomes busy keeps ordinary threads for up to two seconds, instead of half a second.
- On the shared machine, five of about twenty runs had a stall of 17 to 60 ms. In the two that were examined, threads of several processes spent 3 to 11 ms inside `send()` at once.
  The cause is unknown. Two runs of 0.5.0's policy had none.
