# P20, P21: jitter held copies at the lowest rate, and they got only three quarters of that

- **Found by** an independent model tester, on separate machines.
- **Symptom:** 12 MiB/s on an idle link with 8 ms of jitter, reported as `transfer` with a limit of 4 GiB/s. Beside a slow guest, 6.2 of the guaranteed 8 MiB/s.
- **Cause:** any delay above a constant counted as the copies' fault. The bottleneck and the metric ignored the network's controller, and the pauses' time was taken from the guaranteed rate.
- **Fix:** latencies are [compared with those of the pauses](../copy-control-by-cause.md). The throttle reports the bottleneck from the part of its rate that slices use, with the new value `network_delay`. The guaranteed rate is divided by the time outside pauses.
- **Tests:** `CopyJitterTest`, `CopyNoiseTest`, `CopyThrottleTest.GuestsThatAreSlowWithoutCopiesDoNotLowerTheRate` and `DeliversAnEighthOfTheMinimumRateDespiteLongPauses`. Two tests that required a low rate beside a constantly slow guest asserted the bug, and were replaced.
