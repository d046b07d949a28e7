# The read lease's margin

A lease lasted 1 s and a takeover waited 1.1 s, which assumed that two clocks differ by under 10%. A review of real hosts found that
`CLOCK_BOOTTIME` is slewed, by chrony's default up to 8.33% in either direction. A lease could then outlast the wait by 76 ms.

Linux accepts a tick within 10% of the nominal one (`ADJ_TICK`), and provides for at most 11% in all (`clocksource_max_adjustment`).
Two rates therefore differ by a factor of at most 1.11 / 0.89 = 1.247.

| Option | Verdict |
|---|---|
| `CLOCK_MONOTONIC_RAW` | Not slewed, but it stops during a suspension. Each read would need two clocks. |
| Wait 1.25 s | Adds 150 ms to every forced attach. |
| A lease of 880 ms | Chosen. Heartbeats renew it every 250 ms, so it lapses only if they take over 630 ms, instead of 750 ms. |

The simulator's clocks now run at 0.89, 1 and 1.11. `LeaseOnASlowClockEndsBeforeTheWaitOnAFastOne` fails with the former lease.
