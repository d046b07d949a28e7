# K29, W201: many `volume verify` at once saturated the leader, and reported intact copies as unreadable

- **Found by** a run with 592 hosts (K29), and an independent model tester (W201).
- **Symptom:** the leader was saturated for minutes, and its leadership changed. Beside a slow device, or at a copy rate of 1 MiB/s,
  every one of 4 or 32 concurrent verifications ended with `data_loss`.
- **Cause:** [P6](P6-concurrent-verifications.md) had bounded only the reads of the last 250 ms.
  - Each volume, and each of its snapshots, was read in 256 ranges, however little it held.
  - Fast hosts set the rate of the reads, and so the leader's load.
  - With slow hosts, the pending reads grew until they timed out in the hosts' queues. G224's fix had made that timeout absolute.
  - A verification whose client had gone ran to its end.
- **Fix:** a range is divided only once it needs a second slice. At most 8,000 reads start in a second, and at most 64 are pending at each store; the
  others wait in the leader's queue, without a timeout. A read times out only if its store serves none for 30 s. A disconnection ends the verification.
- **Cost:** all verifications together compare at most 1 GiB/s. A read that has timed out stays in its channel until the host answers or disconnects.
- **Tests:** `VerificationLoadTest`. Four of its five tests failed before; the other checks that the divided ranges cover the volume.

| Case | Before | After |
|---|---|---|
| 600 verifications of 100 GiB volumes with 1 MiB each: the leader's processor time | 4.3, 3.0 s | 0.6, 0.6 s |
| The median one ends after; the last one | 11.1, 7.8; 11.6, 8.2 s | 1.6, 1.3; 2.8, 2.6 s |
| The slowest `volume show` meanwhile | 73, 74 ms | 189, 253 ms |
| Simulated: calls for 300 empty volumes | 230,400 | 900 |
| Simulated: calls in a second, with hosts that answer at once | 278,000 | Under 24,300 |
| The tester's two scripts: false failures | 32 of 32; 4 of 4 | 0; 0 |

The first three rows are two rounds on six real hosts, which shared four cores of a loaded machine with the 600 commands. Those now all
start and end within 3 s, which probably explains the third row. **No change of leadership was reproduced** there: the hosts were saturated
first, and the leader used under 40% of a core. The run with 592 hosts predates P6, and was not repeated.

**Not built:** admitting only a few verifications at a time. A small volume would then wait for hours behind large ones, unless they took turns,
which their reads already do.

## P66: the first fix let one slow device delay all verifications

An independent model tester verified nine volumes on a device of 20 requests a second. An unrelated verification of 8 MiB then took 79 s instead of 0.2 s,
because that device held all 64 pending reads. The bound now applies to each store, and other reads pass those that wait for a full one (`ReadLimiterTest`).
With one bound for all stores again, `SlowStoreDelaysNoReadOfOtherStores` fails.
