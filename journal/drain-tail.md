# The tail of a drain

**Problem.** On 21 separate machines, the last seven copies of a drain all went to one host whose store took 420 ms for a write, and ended 30 s after the others.
Drain copies also promoted spares until stores were 80% full, while other hosts were below 50%. 17 of 168 migrated VMs then got no local copy.

**Method.** `remora-fleet --hosts 21 --domains 7 --slow-hosts 2 --seed N domain-drain`, a simulation. A slow host receives at a tenth of the rate.
The figures are the drain's time over its bound, which is the drained bytes at the summed rate of all targets, for seeds 1, 2 and 3. Each change was disabled in turn.

| Planner | Two slow hosts | None |
|---|---|---|
| Before | 2.00, 2.12, 2.16 | 1.23, 1.21, 1.22 |
| Only: prefer the host with the fewest copies to a spare | 1.77, 1.98, 1.81 | 1.23, 1.20, 1.20 |
| Only: give slow hosts no further copy | 2.00, 2.12, 2.16 | 1.23, 1.21, 1.22 |
| That, and restart their copies elsewhere | 1.15, 1.19, 1.21 | 1.23, 1.21, 1.22 |
| Only: keep room for arriving guests | 2.00, 2.12, 2.16 | 1.23, 1.21, 1.22 |
| **All** | **1.19, 1.15, 1.22** | 1.23, 1.20, 1.20 |

The restarts added at most 1% to the copied bytes. **Wrong guess:** I had expected the choice of targets to do most of the work. It gains nothing alone: a host
is known to be slow only once it has its copies, and the first ones are the largest. It is needed so that the freed slots are not filled again.
The reserve changes nothing here, since no store passes 74%. `LeavesRoomForTheGuestsOfTheDrainingHost` fails without it.

## On real hosts

Seven hosts on a shared machine copied at a fixed 10 MiB/s each way, and one at 1 MiB/s. The drained host had 15 to 20 copies of 24 MiB.

| The slow host | Before | The first version | Now |
|---|---|---|---|
| Is empty, so only a target | 25, 27, 33 s | 19, 21, 21, **48, 49, 50** s | 17, 19, 19, 21 s |
| Also has copies, so it is a source | 51, 69, 74 s | 55, 59, 65 s | Not repeated |

The first version restarted no copy that replaced another member. In the one slow run that I traced, the balancer had started a move from the host just before its drain.
A slow source is not helped, and makes its targets look slow, which restarted two or three copies for nothing. From reading, a fill divides its first chunks evenly
between its sources, and never takes one back.

## Decisions

The rejected options were compared by reasoning, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| What is slow? | A third of the median rate, from the fill counters that hosts already report. | A store's latency: it needs a new field, and misses a slow link or a busy CPU. |
| How is a host measured again? | Its slowness expires, after a period that doubles. | One copy at a time: it would get the largest waiting one, and that would be restarted too. |
| When does a copy restart? | Once the slowness has cost as many bytes as the copy has, and only once. | At once: a stall of 4 s would discard half of a 500 GiB copy. Repeatedly: a slow source looks like a slow target, and the copy would never end. |
| How much room stays free? | The bytes of the guests on draining hosts, divided by capacity. It shrinks as they leave. | A fixed 5%: with stores at 63 to 73%, as on those machines, most bytes would go to the two emptiest hosts, about three times slower by calculation. |

## Pacing

- Any step of over 250 ms cut the slots from 64 to 8 for all, so one slow host kept them there (K25). It now takes a quarter of the recent steps. This was not measured at 1,800 hosts.
- A drain first replaces hundreds of spares, and a copy's start waited behind them while its target was idle. It now goes first.
- The steps of an attached volume already follow events: a record's change requests the owner's report within 5 ms. On a shared machine, a real cluster of seven hosts drained
  one with members of about 60 volumes of 1 MiB in 0.9 s, with 93 additions. So the limit of three copies for each target stays.

## What remains

- The planner does not choose sources, so a slow one still holds small copies.
- A local copy cannot avoid a slow host, and `host plan` does not know of slowness.
- A target that makes no progress at all has no rate. It is replaced after the replacement delay.
- A repair's copy is not restarted, because no member can be removed before three are complete.
