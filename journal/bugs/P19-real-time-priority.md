# P19: guests wait behind real-time I/O threads

- **Found by** an independent model tester: the shape `busy` has a write p99 of 30 ms across the drain, and 2.4 ms without `CAP_SYS_NICE`.
- **Why `real` hid it:** its generator has cores of its own. `bench.real --shared-generator` runs it like a guest, and shows the same 30 ms.
- **Cause:** Linux wakes a guest's thread on the core of a real-time thread that sleeps for a moment. The guest sends a request, and `select_task_rq_rt()` wakes that thread
  on its last core, whatever ordinary thread runs there. The guest falls behind, so it no longer sleeps, and no wake-up moves it.
  In a trace of the scheduler's events, the generator ran for 29% of the time and waited for 65%. It waited for 60% after a preemption, for 38% behind the volume's thread,
  and for 61% while another core was idle.
- **Fix:** a real-time thread moves to another core after each 2 ms of CPU time, and has the priority only after a measured wait. The shared generator then has about 4 ms,
  as without any priority. [core-rotation.md](../core-rotation.md) has the figures, and the targets that are still missed.
- **Tests:** `ThreadPriorityTest.RealTimeThreadLeavesItsCoreAfterEachIntervalAndKeepsItsAffinity`, `IdleCoreMonitorTest` and `SchedulingPolicyTest`.

Two earlier fixes did not hold. Each figure is the write p99 across the drain in ms, from one run on an isolated 32-core VM with Linux 7.3;
`real` ran at `--scale 0.35`.

## A weight instead of real-time priority

The idea was to delete the budget, the pauses and the switch by idle share. The I/O threads and workers had `SCHED_OTHER`, a slice of 100 µs and nice -20, and so did the
daemon's scheduling group, as a top-level slice with a high `CPUWeight=` would. The commit "base: add scheduling variants to compare" has the variants.

| Variant | `real` | With a shared generator | `busy` | The destination's I/O threads wait, in `real` (cores) |
|---|---|---|---|---|
| 0.5.0 | **0.99** | 30 | | 0.007 |
| No priority at all | 3.5 | **4.6** | **1.7** | 0.22 |
| The weight | 3.6, 3.3 | 4.8, 4.5 | 2.0 | 0.17, 0.17 |
| The weight, and workers send above 6 KiB | 3.1, 3.2 | 4.1, 4.1 | 2.1 | 0.20, 0.21 |

The weight gains nothing. I had expected it to win every wake-up. Why it does not was not traced.

## Real-time priority only after a measured wait

Two successive samples of 250 ms above a threshold gave all I/O threads and workers the priority for 30 s. The commit "daemon: use real-time priority only while I/O threads
wait for a core" has it, and the next one reverts it. Four of six runs had 2.6 to 4.1 cores of steal in `real`, so only these two count:

| Threshold | `real` | `busy` | Samples with the priority, in `busy` |
|---|---|---|---|
| 2% | 1.04 | | |
| 6% | 0.94 | 27, and not local within 100 s | 75% |

The wait does not separate the shapes. In the run at 6%, a loaded daemon without the priority waited 1.3% of the time at the median, 6.3% at the 90th percentile and 19% at the 99th.
So each daemon reached the threshold soon, and kept the priority for far longer than it lacked it. The disturbed runs at 4 and 8% had the same share.
