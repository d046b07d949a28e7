# Idle hosts: no real-time priority, and polling for guests that wait

[core-rotation.md](core-rotation.md) has since replaced the budget, the pauses and the switch by idle share.

## Problem

Sleeping at real-time priority suits a busy host ([shared-cores.md](shared-cores.md)), but cost an idle one twice.

- A guest that waits for each request lost half of its rate, because each of four wake-ups is on its path.
- The kernel places a real-time thread without regard to ordinary ones. An unpinned generator then stayed on the core of the volume's thread, and got a
  tenth of it. On 16 cores of a shared machine, 20,000 writes/s had a p99 of 9 and 40 ms in two of three runs. With the generator pinned elsewhere it was
  0.77 to 0.94, and without real-time priority 0.59 to 1.7. Earlier measurements had always pinned it. This machine's kernel packs threads onto few cores, so others may differ.

Always polling costs four cores for one database, which needs neither: its requests arrive independently of their completions.

## Options

| Option | Why or why not |
|---|---|
| Poll whenever the host is idle, as 0.4.1 did | Doubles the CPU time of open loops. |
| Compare the request rates of alternating windows | The reverted pacing did. It was slow to react, and its trials cost a fifth at depth 8. |
| Poll at real-time priority | Starves the kernel threads that are bound to the core. |
| Let each member decide | To a member, a closed loop looks like any other frequent traffic. |
| **Detect the loop on the owner, and tell the members** | One empty frame for each 64 requests |

A closed loop replaces each completed request, so the peaks of the number in flight stay near their maximum. With Poisson arrivals their mean is about half of it.
The detector needs no clock. In its test it accepts over 90% of the windows at depths 1 to 32, and under 0.1% of those of Poisson arrivals. A guest with
evenly spaced requests, or one that overloads the host, also looks closed. That costs only idle cores.

At first a host was idle while 60 to 70% of its daemon's cores were, by `/proc/stat`. After a sudden load, the threads regain their priority within half a second.
Those thresholds were untuned; see [the last section](#real-time-priority-beside-idle-cores).

## Results

Three hosts with two I/O threads each and thin stores on tmpfs, on 16 cores of a shared machine, over NBD. One run each, consecutively.
They have polling, but still real-time priority outside it. The newer build also has the changes of [volume-thread.md](volume-thread.md).

| 4 KiB requests | Before: per second, p50 in µs | After | CPU per request on three hosts, µs |
|---|---|---|---|
| Writes, depth 1 | 4,231, 202 | 12,286, 71 | 363, then 334 |
| Depth 8 | 24,892, 258 | 58,714, 122 | 98, then 74 |
| Depth 128 | 76,524, 1,360 | 100,167, 1,262 | 45, then 45 |
| Reads, depth 1 | 18,852, 42 | 31,449, 29 | 45, then 65 |

Two further runs after the change had 14,500 and 15,000 at depth 1, 47,800 and 48,700 at depth 8, and 46,700 and 106,000 at depth 128.
20,000 independent writes/s beside 5,000 reads/s cost 109 to 130 µs per write, so they start no polling. The target of 60 is missed.
1,000 requests/s cost their host 0.17 to 0.19 cores, against 0.23 before and a target of 0.1.

## Open loops poll too

The claim that a database needs no polling was wrong for its tail. On an idle VM with tmpfs, in three alternating runs, the shape `small` had a write p99 of 0.82 ms before the drain and 1.52 during it.
Release 0.4.1, which always polled, had 0.35 and 0.66. The shape `large` had 0.76 and 1.51, against 0.46 and 0.66. The cause was not traced.

On an idle host, a thread now also polls while its handlers took 20% of the last 100 ms. That spends cores that no guest uses, and at most quintuples the thread's CPU time.
The threshold is untuned. It lies between the load of a guest at 1,000 requests/s and that of a database's members. Idle pollers of vhost-user-blk count as handlers, so a thread with many
such guests may keep polling until it has fewer than 2,000 events a second. [performance.md](../docs/performance.md) has the current figures.

One pair of runs of `small` on the development machine: the write p99 before and during the drain fell from 0.52 and 0.70 ms to 0.35 and 0.48. The owner's daemon went from 1.4 to 2.3 cores,
and each other copy's from 0.5 to 1.1.

## Real-time priority beside idle cores

The shape `busy` had a write p99 of about 40 ms, against 2 to 4 in 0.4.1. Its daemons and generator leave 59% of 32 cores idle, so the hosts counted as busy.
One run each on the development machine, with the drain cut off after 4 or 8 s; write p99 in ms:

| Variant | Before the drain | During it | The generator's lateness p99, during |
|---|---|---|---|
| Busy below 60% idle | 240 | 53 | 2.6 |
| Without the send workers | 40 | 33 | 2.1 |
| Without the pauses near the budget | 85 | 20 | 4.1 |
| Without `CAP_SYS_NICE` | 4.2 | 4.8 | 0.02 |
| **Busy below 50% idle, idle from 55%** | 2.7 | 12 | 2.5 |
| The same, and open loops poll | 2.8 | 14 | 2.5 |

My first guess was the pauses, which cap a saturated thread; removing them did not end the stalls. The two variants in the middle were one-line edits.
The priority itself is the cause. The lateness suggests that a real-time thread takes the core of the client that woke it although others are idle, but I did not trace that.
With the new thresholds, all I/O threads of `real` still had `SCHED_RR` in each sample of its drain. `busy` still regresses: its drain probably takes the idle share below 50%,
and its read p99 before the drain is 16 ms without any priority. A better criterion would be the time that an I/O thread waits for a core.
