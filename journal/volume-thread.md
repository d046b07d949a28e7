# What the slowest writes of `real` wait for

[core-rotation.md](core-rotation.md) has since replaced the budget, the pauses and the switch by idle share.

All runs are single ones of `bench.real` on an idle 32-core VM, with recycling, unless stated. The VM is nested, and the hypervisor's steal
varied from 0.01 to 2.5 cores between runs. Above about 0.3 cores it doubled a p99, so each row gives it. Floors were 0.18 to 0.47 ms.

## Evidence

The commit "bench: trace the stages of slow commits (temporary)" records each append, frame, device request and long handler of all
hosts, which share a clock on the rig. It then follows each slow commit through the member that completed its quorum. At scale 0.5, in µs:

| Commits | To the member | In its store | Back to the owner |
|---|---|---|---|
| Around the median | 154 | 121 | 135 |
| 98.5th to 99.8th percentile | 662 | 231 | 861 |

I had suspected the store, cleaning and the copy. But during both transfers the member was asleep, and the volume's thread was sending or had lost its core.
That thread used 93 to 95% of a core, and so exceeded its real-time budget 140 times in one drain. Each time it could wait for a guest's time slice.

Its profile during a drain, on a shared machine with 16 cores and 15,000 writes/s:

| Share | Work |
|---|---|
| 16% | `send()` to three members: TCP and the queueing discipline |
| 19% | Inside those calls: the rig's bridge, and the **members'** TCP input, which veth runs on the sender's thread |
| 14% | Inside those calls: waking the members |
| 5% | Waking the local store's thread |
| 13% | The guest's socket |
| 4% | Receiving acknowledgements |
| 4% | The cipher |
| 25% | `epoll`, remora's own code and the rest |

## Roofline

One `send()` costs 35 to 40 µs here, and a wake-up 13. So an iteration with three remote members has a fixed cost of about 150 µs, plus 15 for each write.
At 20,000 writes/s and 90% of a core, iterations last 250 µs. A write waits for the rest of one, is sent in the next, spends 130 µs at the member, and
waits for a third to see the acknowledgement. That is a median of 0.55 ms and a maximum of about 0.9, before any variance of the members.

With a network card, a third of the thread's time would be spent on other machines, and a wake-up without nested virtualization is cheaper. Neither was measured.

## First options

The commits marked "(temporary)" have these switches. Write p99 in ms, at scale 0.35 to 0.5:

| Variant | Before | During | After | p50 during | Demotions | Steal |
|---|---|---|---|---|---|---|
| Start | 2.74 | 3.82 | 2.47 | 0.60 | 146 | 0.52 |
| A timerfd instead of `epoll`'s timeout, as in all later rows | 2.98 | 3.51 | 3.18 | 0.62 | 129 | 0.45 |
| No real-time budget, and no disk workers | 11.7 | 18.0 | 24.9 | 0.65 | 0 | 0.44 |
| Cycles of 100 µs, in which no event wakes the thread | 1.06 | 2.44 | 1.39 | 0.60 | 62 | 0.14 |
| The same, and no disk workers | 2.09 | 4.11 | 2.18 | 0.68 | 32 | 1.16 |
| Cycles of 200 µs | 2.06 | 1.91 | 1.70 | 0.76 | 3 | 0.37 |
| Pauses that limit handlers to 70% of the time | 1.47 | 3.82 | 2.98 | 0.89 | 0 | 0.39 |
| To 60% | 1.46 | 1.95 | 1.33 | 0.89 | 0 | 0.05 |
| To 60%, on the stores' threads too | 1.88 | 2.51 | 2.13 | 0.98 | 0 | 0.13 |
| To 50% | 4.33 | 3.11 | 2.42 | 1.07 | 0 | 0.25 |
| One frame in flight for each member | 1.09 | 2.62 | 0.99 | 0.61 | 54 | 0.02 |
| The same, and 70% | 3.95 | 6.78 | 2.54 | 1.28 | 0 | 2.47 |
| Two reserved cores | 0.63 | 0.85 | 0.66 | 0.34 | | 0.01 |

- Without the budget, the kernel stops the thread for tens of milliseconds instead.
- Pacing ends the demotions only with cycles so long that they set the p99 themselves. It lowered the CPU per write from 206 µs to no less than 177.
- The drain's fourth member is what turns 1.1 ms into 2.5: it adds a third `send()`.

| Not built | Why |
|---|---|
| A thread for each remote member | It would overlap the sends, for about 1.5 further cores. Waking such a thread costs a third of the send that it saves, and mainly the rig would gain. |
| Sending on the existing workers | `recv()` would then sleep on the socket's lock, which a sender holds throughout. |
| Moving the members' TCP input to other cores of the rig | It would be more like a real network, but would change the benchmark and not the product. |

## Chosen

1. **Pause only when the budget runs low:** 50 µs after each 100 µs of work. The feedback is the thread's real CPU time, so a thread below 90% never pauses.
2. **Hold the fourth member's frames.** Any three commit a write, so the slowest remote member gets its frames together, within 600 µs. They are held in the socket's
   queue, so their order relative to reads and heartbeats stays, and any such call releases them. A member that stalls becomes the slowest, and so exchanges roles with the held one.
3. **Reply before reading new requests.** Slow writes had waited 140 to 200 µs for the guest's socket after their acknowledgements.
4. **A timerfd, and no expiring hedge timers** for requests that have completed.

One run each on 16 cores of a machine that was also compiling, at scale 0.15:

| Variant | Before | During | After | Demotions | A member's thread, cores | Steal |
|---|---|---|---|---|---|---|
| All four | 3.08 | 3.15 | 1.50 | 0 | 0.67 | 0.19 |
| Without 2 | 1.84 | 1.78 | 2.20 | 0 | 0.72 | 0.05 |
| Without 1 | 5.87 | 4.49 | 2.05 | 52 | 0.71 | 0.07 |

The pauses end the demotions. **Holding shows no gain here**: its run was the worse one, but also before the drain, where nothing is held.
It also gives up the benefit of committing on the fastest three of four. To time it, return false from `WriteStream::may_hold_frame()`.
[send-offload.md](send-offload.md) did so, and found a gain of 0.2 ms. Change 3 was not timed alone. Change 4's timerfd lowered the CPU per write from 218 to 206 µs in one pair of runs.

## Faults found on the way

- The neighbours' p99 of 3.5 ms was their generator's, which waited for the benchmark's own CLI commands. It now has real-time priority.
- The rig serialized all writes to a file, unlike XFS, ext4 and block devices.
- A movable loop kept the id of its last timer after that had expired. After a move it could cancel a timer of its new reactor, or crash the daemon.
  Its test failed once in about 40 runs under load.
