# How I/O threads get a core beside busy guests

[core-rotation.md](core-rotation.md) has since replaced the budget, the pauses and the switch by idle share.

## Problem

Busy guests alone raised the write p99 across a drain from 0.9 to 5 ms ([real-host-benchmark.md](real-host-benchmark.md)).
The scheduler's statistics showed why: each I/O thread spent 20 to 30% of the time on a run queue. A poller that yields gives
a vCPU a whole time slice, and a write needs four threads on three hosts. Polling also cost 202 µs per write, against a roofline of 27.

All figures are single runs on a shared VM whose other cores compiled. Its noise changed a p99 by up to eight times within
minutes, so compare only within a table. The kernel was 7.3. Nothing was run on 6.1.

## Scheduling class

Three hosts on tmpfs and on six cores, each with a busy guest; 20,000 writes/s and 5,000 reads/s over NBD. In µs:

| Variant | Write p50 | p99 | CPU per write | Volume's thread: running, waiting (cores) |
|---|---|---|---|---|
| Polling, without the guests | 171 | 905 | 202 | 0.99, 0.00 |
| Polling | 569 | 4,882 | 93 | 0.69, 0.20 |
| Sleeping, `SCHED_RR` for at most 80% of a core | 220 | 2,081 | 98 | 0.87, 0.03 |
| The same, with the volume on its store's thread | 202 | 889 | 79 | 0.84, 0.01 |
| *Later, with cheaper TLS and RPC:* **`SCHED_RR` for 90%** | 212 | 410 | 97 | 0.87, 0.00 |

In a noisier sitting, the volume's thread waited for 0.23 cores with polling, 0.21 when sleeping under `SCHED_OTHER` with a slice
of 100 µs, and 0.01 under `SCHED_RR`. So sleeping alone does not help, and an unprivileged daemon keeps its tail.

On the rig (row `busy`, 16 cores, scale 0.2), the p99 across the drain fell from 22.5 to 3.0 ms. With one I/O thread it was 7.6:
that thread saturates. So volumes stay off the stores' threads, although that hop costs a fifth of the CPU time.

| Option | Why not |
|---|---|
| `SCHED_FIFO` with polling | A model reviewer measured 5 to 64 ms. |
| `CPUWeight=` or a negative nice value | Not measured. A unit's weight counts only inside `system.slice`, and a weight sets a share, not the wake-up latency. |
| `SCHED_DEADLINE` | Not measured. Such a thread cannot have a restricted affinity, and stops when its runtime is spent. |
| `RLIMIT_RTTIME` as the bound | It signals and then kills a daemon that is merely saturated. A token bucket demotes the thread instead. |
| `LimitRTPRIO=1` in the unit | It is the smaller privilege, and suffices according to sched(7). The test machine forbids raising that limit, so the unit has what was tested, `CAP_SYS_NICE`. |
| One io_uring submission for sockets and disk | Not built. Entering system calls took about 1% of the thread's profile, and waking other threads about 20%. |

A wrong guess: a budget of 80% looked generous for one database. But a thread that wakes at once forms smaller batches, and so
uses 85 to 95% of a core at any high rate. It was demoted regularly, and each demotion can cost a guest's time slice.

## Priority inversion

With real-time priority, the longest stalls of a drain were 3 to 10 ms, blocked in the in-process stream. The store's thread shares its mutex with
the `bulk` thread, which waits behind guests. That mutex, `Reactor::post()`, the worker pools and the buffer pool now inherit priority.
Blocked stalls fell from 13.6 ms/s to none in the next drain, which also had other changes. malloc's arenas and the log's mutex inherit nothing.

## Pacing

A wake-up costs about 12 µs here, and a write causes five or more. With pacing, a busy volume's thread sleeps on a timer
that no event ends, so several requests share each wake-up, frame and log write. The same load:

| Cycle | Write p50 | p99 | CPU per write | Volume's thread (cores) |
|---|---|---|---|---|
| None | 212 | 410 | 97 | 0.87 |
| 100 µs | 342 | 541 | 75 | 0.69 |
| 150 µs | 393 | 618 | 61 | 0.55 |
| None, one I/O thread | 268 | 647 | 87 | 0.90 |
| 100 µs, one I/O thread | 309 | 541 | 72 | 0.74 |

Pacing the members too saved nothing: 83 and 86 µs, against 69 and 82. A guest that waits for its completions would lose throughput,
so the policy compares the request rate of paced and unpaced windows, and backs off. Its first version kept that backoff
after the workload had changed, and never paced two of the runs.

The commit "reactor: pace a busy volume's thread on shared cores" has it. It is reverted, because its cost to
closed-loop guests was tested only with simulated arrivals.

## What remains

[volume-thread.md](volume-thread.md) and [closed-loop-polling.md](closed-loop-polling.md) continue from this list.

- With the page log, and pacing at 125 µs, `real` had a p99 of 1.04 ms across the drain (16 cores, scale 0.25), and cost 181 µs per write.
  Each store's thread used 0.7 cores, including cleaning. No I/O thread waited for more than 1% of the time.
- 1,000 requests/s cost the host 0.16 cores, or 0.135 with one I/O thread; the target is 0.1. Half of that profile is
  context switches and wake-ups of other cores. The hedge timers of reads and writes also expire after their requests have completed.
- With 2.5 and 3.1 cores of hypervisor steal, `real` had 19 ms without pacing, and 730 ms with it.
- No drain was timed on reserved cores.
- Sleeping costs closed loops on idle shared cores. At depth 1 the write p50 rose from 111 to 242 µs; on a reserved core it is 117.
  Depth 8 fell from 42,400 to 29,800 writes/s, and to 23,600 with pacing, whose backoff did not prevent that. Depth 128 fell from 84,600 to 81,200.
