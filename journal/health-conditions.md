# Health from one list of conditions

## Problem

`status` said ok with etcd down, with full members that were 0% complete, and with stores 21 MiB from
refusing writes. It counted a full member on a host that answered polls as a copy, and knew nothing else. The page
and the alerts each had their own rules, so the three could disagree. `volume show` filled what it did not know
with zeros, from which the page computed "0 B written, 100% local".

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where are the rules? | Add each missing check to the CLI, the page and the alerts; or derive coded conditions once | Once. A test fails if a code lacks an alert or a row in the manual. |
| Stale polls | Document them; poll all hosts at once; wait for each host's next poll | Poll at once up to 32 hosts, otherwise wait. A burst of 600 polls would delay migrations; waiting adds no poll and at most 625 ms. The page and the scrapes do not wait, and the page shows the age. |
| A member that the owner does not report as complete | Count it as behind at once; or after a delay | At once, except for 2 s after a change of owner and only if it was complete before. A new owner knows nothing until its first syncs, so every migration would otherwise be critical. A general delay would say ok just after a restart, which is when an upgrade script asks. |
| An inspection that times out | No copy; a longer timeout; unknown | Ask again while the host answers polls, and then report null. Any fixed timeout only moves the wrong answer to a higher load. |
| A copy's progress | The replica's live bytes; its filled bytes; the filled bytes of its whole host | The host's. Live bytes change with the guest's writes and not with a catch-up, and one fill may rightly wait behind more urgent ones. The cost: a copy that is stuck alone is found only when its host's other fills end. |
| A hung store | Fail it; infer it from owners' reports; treat it as missing | Missing, after 5 s without a completion. Failing it would recopy everything after each hiccup, and one partitioned owner would blame every peer. |
| A store that its volumes outgrow | The balancer's band; a separate rule | Separate. The band refused any target that a large copy would take above the mean, never moved a local copy, and paused for ten minutes after each drain. |

## Two copies in a rolling drain

Pausing one member for 1.5 s during `volume show` is enough to time out its 1 s inspection, which counted as
a member that holds nothing. With the retry the same scenario shows 3 (`InspectionTimeoutIsNoLostCopy`). A real
drop needs a removal without three other complete members, which the owner refuses, and which the simulator checks
against the stores themselves.

On a dev cluster of seven hosts, four volumes took writes during 40 s of consecutive drains, while a random host
was paused for 1.3 s of every 2 s. One run of each:

| Build | Drains | Samples of `min_durable_copies` | Below 3 | Null |
|---|---|---|---|---|
| 0.3.0 | 37 | 2,494 | 13 | |
| With the retry | 39 | 2,458 | 0 | 0 |

## A thin volume that grows

Six stores of 256 MiB held five volumes of 40 MiB, and a sixth grew to 150 MiB. With 0.3.0 the stores ended at 120
to 230 MiB, one copy had no target, and the health was ok. With the relief rule they ended at 160 to 190 MiB and
nothing waited (one run of each).

## What went wrong

- The simulated fleet reported a fill only in coarse steps, so a slow copy looked stuck and was replaced. It now
  also reports every 3 s.
- A balancer test froze all copies for two minutes and expected no change, which is the fault itself. It now uses
  slow copies.
- The rate counted any fall of the remaining bytes as copying, including a cancelled copy. It now needs a change of the
  target's filled bytes, or a promotion.

## Hosts without etcd, and blocked requests

Health was ok while a host could not reach etcd, and while a bug (G88) deadlocked a volume. All conditions derived from causes that we had thought of.

- **`requests_blocked` watches the symptom.** The sampled latencies cannot show it: at a high rate, the one request that hangs is rarely timed. A timestamp for
  each request costs a clock reading. Instead requests belong to one of two alternating periods, and a period whose count does not reach zero within 10 s is reported.
- **`host_without_etcd`** comes from a read every 5 s. A write would also show an exceeded quota, but would add 360 Raft entries a second at 1,800 hosts, and the leader's probe shows that.
- **A reload waits for etcd** instead of being refused, because a refusal would silently leave an upgraded host on its old program. The first version
  probed with a key that only the placement service may write, so no reload ever began.
