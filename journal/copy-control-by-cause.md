# Slow copies down only for delays that they cause

## Problem

On 21 separate machines, the [controller of 0.5.0](copy-control.md) held every store at 5.6 MiB/s, and guests gained nothing. Three of its rules
compared a latency with a constant, which says nothing about its cause:

- A guest's request above 30 ms was always late.
- A slice's transit time of 0.5 ms above the minimum was a queue.
- Beside guests, a slice that took the store over 2 ms narrowed the window, down to one slice.

## The rule

All copies pause at the same wall time. A latency counts against them only if it exceeds that of the pauses.

| Part | Rule | Why |
|---|---|---|
| Reference | The upper quartile of the last 12 pauses' p99, kept between the lower of the last two and 1.5 times the higher | One stall must not excuse copies, and a lasting change must count within two pauses |
| Time scale | A window is half the reference, from 5 to 25 ms. A pause settles for four times the latency, and takes at most a quarter of the time. | One stall then spans few windows, and a backlog drains before the sample |
| Backlog | A request that the pause has not outlasted twice is no sample | Otherwise a backlog of copies becomes the reference |
| Undo | A reference that rises above the threshold restores the earlier rate. Below half of the recently sustained rate, increases are eight times faster. | The decreases did not help |
| Start | At `copy_rate_min`, doubling every four to seven windows until requests are late | |
| Network | Tolerates three times the delay of the first slice after a pause, and twice the recent jumps between consecutive slices. It stays above half of the recently sustained rate, a bound that decays in 3 s. | A queue of copies grows gradually, and is gone after a pause |
| The store's window | Targets 8 ms or the appends' threshold, and is at least 16 slices beside guests | Their latency sets the rate |

The network's controller stays, because only it protects guests that neither end sees, and a destination before the switchover.
So the aim of one controller was not reached: there are still two, and a rate for each kind of guests' latency.

## Models

`CopyNoiseTest` shares 285 MiB/s between copies and guests who use 44% of it. It has a log-normal device of 5 ms and ten stalls of 10 ms a second, so
the p99 is 40 ms without copies. Cells are the worst p99 ratio and the mean MiB/s of four seeds. The last two columns are cases of
`CopyQueueingTest`. The constants were chosen on these cases. The drafts were constants and rules of one working copy, and are not all in the history.

| Step | One store | Six stores | 3,000 MiB/s, rare stalls | 200 MiB/s, 80% loaded |
|---|---|---|---|---|
| First draft: settling for twice the reference, no backoff, a slow start after 16 timely windows | 1.12; 96 | 2.65; 104 | 4.10; 2,007 | 4.12; 18 |
| Settling for four times, a slow start after 48 | 1.15; 96 | 2.33; 93 | 3.29; 1,926 | 1.66; 13 |
| The backoff of 0.5.0 after 8 late requests restored | 1.15; 100 | 1.97; 96 | 1.36; 2,121 | 1.39; 13 |
| That, with the median as the reference | 1.07; 59 | 1.54; 88 | 1.35; 2,096 | 1.26; 10 |
| No second slow start, one interval for all stores | 1.12; 84 | 1.31; 94 | 1.35; 2,195 | 1.39; 13 |
| That, plus the quartile's distance from the median | 1.13; 86 | 1.44; 96 | 1.35; 2,213 | 1.72; 16 |
| Without that; one stall causes one decrease | 1.10; 85 | 1.31; 99 | 1.38; 2,216 | 1.42; 14 |
| The network tolerates jumps, up to 10 ms | 1.15; 108 | 1.33; 111 | 1.36; 2,251 | 1.42; 14 |
| Up to 20 ms, and the bound of half the sustained rate | 1.17; 113 | 1.44; 113 | 1.36; 2,253 | 1.45; 14 |
| That, never below `copy_rate_min` for the network beside guests (rejected) | 1.18; 113 | 1.87; 114 | 1.36; 2,253 | 1.45; 14 |
| Without that; the reference falls to 1.5 times the last two samples (**final**) | 1.17; 109 | 1.44; 113 | 1.36; 2,253 | 1.45; 14 |
| That, and increases that offset the pauses' late requests, as in 0.5.0 (rejected) | 1.17; 111 | 1.49; 114 | 1.36; 2,253 | 1.45; 14 |

Intervals that doubled with each store's latency failed: stores on different intervals copied in each other's pauses.

The six stores are near their limit: a factor of 2 in that last rule took one seed above 1.5.

Two cases miss the target of 1.5. Four stores whose guaranteed rates take half of what guests leave reach 1.8. And with 128 slices in flight instead
of 32, the case with 30 stalls a second has 1.9, because more slices accumulate in a stall. Bounding them by twice their mean did not change that.
A store with guests has since admitted at most 32, which takes that case from 2.13 to 1.45 and its copies from 1,876 to 2,091 MiB/s. The test offers 128.

## Real daemons

**The model was wrong twice about the network.** It passed with the jitter of the pauses alone, in "member: slow copies down only while guests are
slower than in the pauses". On 21 machines that version still sat at 8 MiB/s in half of all seconds: 119 s for a drain, against 257 s before. On the
rig it fell to 7 MiB/s, because a bulk thread gets a core at once after a pause, and waits for milliseconds otherwise.

Bursts of a constant delay did not reproduce that in the model. A real link did: between two network namespaces, with a log-normal round trip
that changes every 40 ms, of median 1.8 ms, and 20 ms in bursts of about a second. Single runs on a shared machine, in MiB/s:

| Version | No guest | A guest with 500 writes/s | Lowest second |
|---|---|---|---|
| The jitter of the pauses | 100 | 59 | 8 |
| Also jumps of up to 10 ms, and larger slices | 131 | | 8 |
| Also jumps of 20 ms, and the bound of half the sustained rate | 200 | 154 | 17 |

With the machine's cores busy, the case with a guest had only 27 to 58 MiB/s for three seeds, and 25 to 41 with the reference that falls to 1.5 times.
The commits' signal set those rates. Whether the copies did delay that guest, whose packets pass the same user-space router, was not measured.
The model's case `VaryingDelay`, in which they cannot, gets 160.

An idle link with 8 ms of uniform jitter, on which TCP carries 235 MiB/s, now copies 194 instead of 12 to 14. With busy cores those were 145 and 118.

## What limits the rig

With 11 shared cores on a shared machine, single runs of a scaled `real`: 84 MiB/s at a write p99 of 1.14 ms, against 48 at 1.23 before.
With the cheaper data path, three runs had 219 to 360 MiB/s. The commits' signal set the rate in the traces: a reference of 0.5 ms, and a threshold of 0.65.
Two of those runs always tolerated commits of 0.75 and 1 ms. Both had a p99 above 1 ms, so that is not applied.

In `busy`, the slow rate of 0.5.0 was not traced to one rule. The network's controller is the likeliest: in the first new version, it alone held the rig at 7 to 25 MiB/s once
threads waited for cores. At a fifth of the size, on 16 cores, one run copied 503 MiB/s instead of 359, at a write p99 of 17 ms instead of 11.
The references still held 5 ms from the aging just before, which is why they now fall within two pauses. A guest that waits for a core behind
copies' threads is invisible to every signal here.

## Flattens and rollbacks

One throttle on each host paces them by its guests' commits, and by their own latency in the place of a transit time. A throttle on each thread failed:
six had six guaranteed rates and no reference from before the copies, and left a neighbour's median write at 296 ms, against 4.4 ms with one.
Asking each member for permission was not built, since it adds three calls to each transfer. So members still take these writes for guests'.
