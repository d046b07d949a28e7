# K25: none of 108 concurrent drains ended

- **Found by** the runs with 1,800 and 600 real hosts.
- **Symptom:** member changes ran at 150 to 200 a second, and all drains advanced together.
- **Cause:** three rules of the step pacer. One slow step left 8 of 64 slots, which [had been fixed](../drain-tail.md#pacing). Any one command
  did the same for 500 ms, so a single migrating host throttled the fleet. And steps waited in order of arrival, so each drain ended with the last.
- **Fix:** each recent command takes four slots. Steps wait in the order of their drains; every fourth turn goes to the longest wait.
- **Cost:** a lone command shares etcd with up to 60 steps instead of 8. From 28 commands a second on, nothing changes.
- **Tests:** `ConcurrentDrainTest` and `StepPacerTest`. [step-pacing.md](../step-pacing.md#many-drains) has the figures.
- **With [600 real hosts](../real-fleet.md#results),** 108 drains without guests ended after 37 to 80 s. 1,800 were not run again.
