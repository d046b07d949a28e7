# What a write's threads spend their time on

This continues [send-offload.md](send-offload.md). [The fix of P19](bugs/P19-real-time-priority.md) changed the scheduling at the same time, so each table says whether the I/O
threads **sleep** between events, as in 0.5.0 and on a saturated host, or **poll**. All runs are `bench.real` over NBD on nested VMs. Times are in µs.

## Method

Runs differ more than variants do. So the commit "bench: trace the stages of a write, with switches that take turns (temporary)" changes the variant in all
daemons every 134 ms, and records each handler and each of the generator's latencies. `REMORA_VARIANTS="0 1" bench/real/trace_run.sh --scale 0.35` runs it.
A p50 then repeats within about 30 µs. A p99 on the shared machine does not.

## Profile and roofline

The volume's thread, at 20,000 writes/s and 5,000 reads/s, on 16 cores of a shared machine. Shares of its samples, in percent:

| Work | 0.5.0 | Polling | Can remora avoid it? |
|---|---|---|---|
| The guest's socket, both ways | 22 | 19 | Only over vhost-user-blk |
| TCP sends. On the rig, two thirds are the bridge and the member's input. | 11, and 0.5 cores of workers | 22 | Only by larger batches, which cost latency |
| TCP receives | 5 | 4 | No |
| Waking workers and the local store, and waiting for their locks | 21 | Under 1 | Yes |
| `epoll_wait()`, yields, clock readings while idle | 5 | 21 | It is the idle time |
| Encryption, checksums and remora's own code | 34 | About 30 | In part. No function has 3%. |

With these system calls, a polling write needs a guest receive (6), two or three sends in turn (10 each), a member's receive (12), its submission (8), the device (25), its reply (8),
an acknowledgement's receive (4) and the guest's reply (5). That is about 100, like the floor's p50. The measured p50 is 195 to 270; the rest is waiting for a thread that is 60% busy.
Sleeping adds four wake-ups in series, and about 13 to each call that wakes a thread.

## Changes

| Change | Threads | Write p50 without and with it: before the drain | During it | Kept |
|---|---|---|---|---|
| Wake a thread after releasing the locks, and after the sends | Sleep; shared | 349, 335 | 399, 356 | Yes |
| | Sleep; isolated, two runs | 449, 440; 428, 453 | 667, 609; 627, 557 | |
| Only the first half of that | Sleep; shared | 349, 326 | 399, 369 | |
| | Sleep; isolated, two runs | 449, 441; 428, 441 | 667, 625; 627, 608 | |
| No workers for sends below 96 KiB | Sleep; shared | 407, 349 | 425, 399 | Yes |
| | Sleep; isolated, two runs | 482, 449; 476, 428 | **573, 667; 526, 627** | |
| | Poll; shared | 259, 196 | 315, 262 | |
| Hold the fourth member's frames only at three or more records in a mean iteration | Poll; shared | | 350, 299 | Yes |
| Never hold them | Poll; shared, three runs | | 293, 274; 262, 208; 350, 299 | No |
| | Sleep; isolated, two runs | | 609, 736; 557, 624 | |
| One frame in flight for each remote member | Sleep; isolated, two runs | 440, 588; 453, 632 | 609, 736; 557, 660 | No |
| Poll for up to 100 µs after a synced write | Sleep; shared | 335, 279 | 356, 314 | No |
| | Sleep; isolated, two runs | 440, 436; 453, 457 | 609, 610; 557, 571 | |
| Submit a small log batch while another is being written | Poll; shared | 196, 196 | 262, 258 | No |
| No check for deleted files at all | Poll; shared | 252, 237 | 293, 274 | No |
| | Sleep; isolated, two runs | 440, 461; 453, 487 | 609, 701; 557, 612 | |

- **The locks.** A post woke its target while it held three mutexes with priority inheritance. The target found one locked and slept again. Such a mutex passes to its
  waiter, so the poster's next lock then waited for that second wake-up. The trace showed these convoys as handlers of 60 to 90 µs.
- **The workers** still gain 0.1 ms during a drain if threads sleep and sends are slow, as on the isolated AMD VM. They lose 0.05 ms with polling, which is now the default for
  such a volume, and cost 0.6 cores. Without them the CPU time per write fell from 243 to 247 µs to 218 to 224 in three alternating runs, still sleeping. The p99 across the
  drain of those runs was 1.0, 1.1 and 4.9 ms with workers, and 1.6 and 2.2 without; one more was lost. Their steal of up to 2.5 cores explains more than the variant does.
- **Held frames** save a send, but give up committing on the fastest three of four members. Which matters more depends on whether the thread is saturated, and the batch size shows that.
  The threshold lies between the sizes of the two modes, and was not tuned. With sleeping threads it was not measured.
- **One frame in flight** lowers a member's busy time from 45 to 37%, and is the way to less CPU time. It costs more latency than any other change gains.

## Peaks

`bench.full_host` on the isolated VM, with the new wake-up and without the workers, before the new scheduling. Three alternating runs, in thousands of 4 KiB requests/s:

| | 0.5.0 | After |
|---|---|---|
| One host's writes, NBD | 261, 271, 281 | **248, 237, 245** |
| One host's writes, vhost-user-blk | 337, 326, 348 | 338, 312, 344 |
| One host's reads, NBD | 576, 603, 637 | 520, 559, 612 |
| One volume's writes, NBD | 153, 130, 140 | 137, 152, 141 |
| A write at depth 1, p50 in µs | 59, 59, 54 | 59, 60, 52 |

The first row fell by a tenth, and I did not find the cause. The later build also had the trace's switches compiled in. With the new scheduling on 16 shared cores, the old wake-up
was no faster (129 and 141 against 159 and 155), and runs of one build differed by a third, which hid any effect of the workers.

## Leads that were wrong

| Lead | Finding |
|---|---|
| `statx()` | Four calls for each batch, but 2% of a store's thread. Removing all of them is within the noise, so L32 and L47 keep their checks. |
| Calls that find nothing | A stream receives once for each event. A disk completion costs one more `epoll_wait()`, about 1 µs. |
| One io_uring submission for all sends | Not built. Entering the kernel is under 1 µs of a send's 10. |
| `timerfd_settime()`, the buffer pool's mutex | Each is at most 1% of a thread. |
| Pure ACKs | 6% of a sleeping member's thread. Linux sends one for any input above a segment. |
| Disk writes on worker threads | None in undisturbed runs. |
| The cleaner and checkpoints | Under 1% of a store's thread, with handlers of up to 0.2 ms. |
| Immediate retries at the task limit | Linux 7.3 delays the cancellation itself: 16 iterations in 200 ms. Older kernels were not tested. |

One suspicion was right: a stream kept watching for writability while a worker had its output. Its thread then ran 380,000 iterations in 300 ms
(`StreamTest.SleepsWhileAWorkerHasTheOutputOfAWritableSocket`). An event that no state awaits now corrects the mask.

## What stands in the way

- **60 µs of CPU time.** A polling write costs 230 to 250, because four threads poll. Their handlers alone take about 95. Only larger batches lower that, and each way of
  forming them has cost 0.1 ms or more.
- **A p99 of 0.4 ms.** The commits at the p99 spend a third each on the way out, in the store and on the way back, mostly behind sends and receives that take three to five
  times their usual duration. No single handler stands out. A network card would move two thirds of each send to the member's machine; none was measured.
- Untried: link-time and profile-guided optimization, and huge pages for code and heap. They could shorten only remora's 30%.
