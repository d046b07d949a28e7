# Place copies by request rate too

## Problem

Hosts were chosen by bytes alone. A device carries about two databases of 20,000 writes/s, so a third can overload it while it is half empty.

## Decision

| Question | Choice | Rejected |
|---|---|---|
| What is measured | Each replica's guest requests, in windows of 20 s. Only replicas above 500/s are reported. | Device utilization or latency: they include the copies themselves, and do not say what a move would relieve. A moving average: every report would differ. |
| New copies | The rate is a term of the existing load. A database weighs a tenth of a store's capacity. | A separate ranking: one index serves every choice of a host. |
| Copies in flight | Their reservation carries the volume's rate. | Waiting for reports: the databases of one drain would choose the same idle target. |
| Relief | One far copy leaves a store that has been hot for the replacement delay, if the target ends at 75% of the source's rate or less. | Equalizing all rates: each move copies hundreds of GiB, and rates change by the hour. |

Each relief lowers the sum of the squares of the stores' rates, and no move for bytes makes a store hot, so steady rates end all moves.
`RequestLoadTest` checks that with the real placement service and simulated hosts: three databases on three hosts spread over nine, and nothing moves afterwards.

## Limits

The thresholds are fixed, and assume NVMe devices. A copy does not move between two stores of one host, because a volume has one member on a host.
The effect on guests' latency was not measured.

## A fault found in review

The balancer judged a target by its host's least loaded store, but a spare is promoted in its own. A copy could then move to a store as hot as its source,
which voids the argument above. It now asks the planner which store would receive the copy.
