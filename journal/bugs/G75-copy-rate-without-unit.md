# G75: `copy_rate_min = 64` stalled repairs and drains under load

**Found by** an independent model tester of the operator's tools. A 24 MiB volume still had two copies 45 s after a member's death.

**Cause.** The value meant 64 bytes per second. A copy under load starts at that rate, which rises only in windows that copy a slice.

**Fix.** The daemon raises `copy_rate_min` to 1 MiB/s, or to a lower `copy_rate_max`, and a `copy_rate_max` below 64 KiB/s to 1 MiB/s.
It warns instead of refusing the file, so that the host starts after an upgrade. Of the other keys, `capacity` has a minimum, durations name
their unit, and a repair under load finished with `map_cache = 256`.

**Cost.** A deliberate rate below those bounds is no longer obeyed.

**Test.** `ConfigTest.RaisesCopyRatesWithoutAUnit`.
