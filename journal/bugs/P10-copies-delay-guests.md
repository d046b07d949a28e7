# P10, P16: copies delayed guests and switchovers on a shared disk

**Found by** an independent model tester of the pause. On a device of 100 MiB/s, a drain raised the write p99 to 6 s (P10).
On a disk, a drain's copies lengthened its pauses to between 100 and 300 ms (P16).

**Cause.** Copies never ran below `copy_rate_min`, and each store kept 32 slices in its device's queue, each way, however slow
that was. A destination has no guest before the switchover, so no feedback limited it.

**Fix.** While the guests' median latency exceeds 12.5 ms, the minimum falls to an eighth. The queue holds 4 to 32 slices,
as many as the store completes within 8 ms.

**Result.** The tester's drain had a write p99 of 652 ms, and 43 ms before it, in one run on a loaded machine.

The [current controller](../copy-control-by-cause.md) has other rules. With it, one run had 528 ms, and 26 before.

**Cost.** Copies are slower on a slow device. Repairs keep the minimum rate, because they restore the third copy.

**Tests.** `CopyThrottleTest.YieldsToGuestsOnADeviceThatIsSlowerThanTheMinimumRate` and `KeepsTheQueueOfAnIdleDeviceShort`.

**What remains of P10.** A repair still delays guests on a device that cannot serve both them and a quarter of `copy_rate_min`. The expected failure
`RepairYieldsToGuestsBelowAQuarterOfTheMinimumRate` shows that. Yielding further would leave a volume with two copies for longer.

**What remains of P16.** Each store keeps at least 4 slices queued, so 8 stores on one device keep 32: 64 ms at 64 MiB/s, before each synced
write of a switchover. The expected failure `CopyThrottleTest.KeepsTheQueueOfASharedDeviceShort` counts them. A minimum of 1 was not built: it
would slow copies up to fourfold on any device with a latency above 8 ms, and the queue would still grow with the number of stores.
