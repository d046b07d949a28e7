# The delay window at high latencies

This continues [sharing-a-host.md](sharing-a-host.md#the-delay-window). All figures are from models of `DelayWindow` in simulated time, as in
`fair_share_test.cc`. None was confirmed on separate machines.

## Problems

1. **A probe stopped a database.** At a latency of 3 ms, 20,000 writes/s need 240 KiB in flight. One refused request was enough to start a probe, which allows 64 KiB
   for eight rounds. A new owner always probed, just after its migration's pause.
2. **P36: others' delay closed the window.** Above 20 ms the guarantee ended, whatever the cause, and the base latency took hundreds of rounds to follow.
3. **Probes on a slow bottleneck were not simultaneous.** Each volume skipped the intervals that came within 32 of its own rounds, so each took the others' queue for its base.
   Once a window exceeded its guest's depth, it refused nothing, and so never shrank or probed again. I found this while checking that a fix of 2 would not escalate.

## Changes

| Change | Measure | Before | After |
|---|---|---|---|
| Probe only after 32 consecutive full rounds; the first round is a provisional base | A new owner's longest wait for admission, at 3 ms | 19 ms | 0.3 ms |
| | The same when its latency rises from 0.3 to 3 ms | 17 ms | 0.8 ms |
| The guarantee stays, at its size for 20 ms, while the smallest window has the same latency | Requests in a round of 30 ms; of 60 ms | 16; 27 | Over 256 |

The rest was tuned together. Saturating volumes start 170 ms apart on a bottleneck of 60 MiB/s; their mean latency is in ms. The last column has one volume, and a log-normal external
delay that alternates between 2 and 30 ms every 3 s; its bottleneck serves 10,000 requests/s.

| Variant | 3 volumes, 4 KiB | 8 | 24 | 48 | 8 volumes, 128 KiB | Requests/s under the delay |
|---|---|---|---|---|---|---|
| 0.5.0 | 59 | 310 | 446 | 585 | 331 | 3,942 |
| The two changes above | 195 | 402 | 836 | 1,262 | 346 | |
| And: probe intervals of a power of two, a probe halves a high base at once, slow growth above 20 ms | 189 | 62 | 163 | 803 | 32 | |
| And: a round above 20 ms counts as full without a refusal | 31 | 62 | 163 | 803 | 32 | 5,990 |
| That without the powers of two | 160 | 392 | 754 | 1,069 | 334 | 6,642 |
| That without the fast correction of the base | 31 | 59 | 367 | 803 | 31 | 5,682 |
| That without the guarantee above 20 ms | 30 | 61 | 111 | 748 | 31 | 3,948 |
| **With all, and a provisional base of at most 10 ms** | 31 | 64 | 94 | 226 | 31 | 4,982 |

I had expected the first two changes to be harmless to sharing. The second row shows that they were not, and the existing tests passed.

## What remains

After a sudden external delay the window first shrinks for about ten rounds, because only the smallest window shows that the delay is not the volume's own. It then
grows by a quarter each round. So delays that last a few seconds still cost half of the possible rate.

## P37: the window's part in it (open)

A model has a database with 5,000 writes/s and 256 in flight, commits in order, and five stalls of 30 ms a second. Its latency is log-normal, and changes at an interval.
Each cell is the p99 in ms of three runs of 60 s. No real daemon ran.

| Median latency; interval | No window | 50678ee7 | Now | The guarantee survives four slow rounds |
|---|---|---|---|---|
| 10 ms; 50 ms | 100 | 145 | 107 | 100 |
| 10 ms; 1 s | 165 | 2,035 | 1,107 | 1,069 |
| 20 ms; 1 s | 339 | 507 | 2,060 | 1,554 |
| 30 ms; 50 ms | 134 | 348 | 711 | 676 |

So the machines' latency alone does not explain seconds of backlog, and the window causes them once the latency stays above 20 ms. The new rule is worse than the old one in two rows.
No variant had the median of 1.5 s that 600 hosts had. The last column also takes three saturating volumes from 31 to 53 ms; a higher guarantee and rarer probes did little more.
`FairShareTest.KeepsADatabaseRateWhenItsLatencyRisesForASecond` is expected to fail.
