# Keeping reads local beside a long tail

## Problem

Beside writes on a cold map, a review saw 38 to 96% of reads answered by another host. One lost hedge made reads avoid the local member, with a backoff
that quadrupled unless 64 replies in a row came in time. If over about 1.5% of reads exceed the hedge delay, the backoff therefore grows toward its 2 s,
although the other members have the same tail. The hedges alone could also send a tenth of the reads away.

## Options

| Option | Why or why not |
|---|---|
| Never avoid the local member | A slow device would exhaust the hedge budget, and reads would wait 250 ms. Not built. |
| Compare the members' mean latencies | An avoided member's mean goes stale. Not built. |
| **Hedge at the 99.6th percentile** | A latency above the estimate raises it by a quarter, and any other lowers it by 1/256 of that. Latencies above 20 ms are ignored, or a failing device would delay its own hedges. |
| **Avoid a member by its rate of losses** | Three losses in a row, or more than one in 11 reads: over 20 times what the delay intends. |

## Result

In the simulator, every disk adds up to 15 ms to a quarter of its reads, so about 5% exceed 2 ms. Of about 20,000 reads, these reached a remote disk:

| Policy | Reads | Seeds |
|---|---|---|
| The old one | 1,961 | 1 |
| The estimate rises by 1/16; avoidance above one loss in 17 | 105; 402 under another schedule | 1 |
| **It rises by a quarter; one loss in 11** | 79 to 95 (0.4 to 0.5%) | 30 |

Trusting one seed was a mistake. That estimate needed about 30 losses to reach the tail, and meanwhile the loss rate was near the threshold.
The two rules were not measured alone, nor on a running cluster. The scenario with a local disk of 200 ms still has no read above 3 ms.

The price: on a device with such a tail, a slow read is hedged after up to 20 ms instead of 2, and a device that stops costs three hedges instead of one.
