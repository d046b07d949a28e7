# P62: a lookup of the volume's record blocked `snapshot send`

- **Found by** an independent model tester. It was a regression of [G213's fix](G106-G108-P26-second-read-path.md), which reloads the record when no member answers.
- **Symptom:** without the placement service or etcd, a stall of the members for 0.5 s delayed a send by 5 to 7 s.
- **Cause:** `SnapshotImage` made a blocking call inside its event loop, so it read no member's reply until that call's retries had ended.
- **Fix:** the lookup runs on the same loop as the reads. It asks all placement instances concurrently, once, because the reader already repeats it.
- **Rejected:** a longer delay before the lookup only moves the threshold. A thread for the blocking call would delay the command's exit instead.
- **Test:** `SnapshotImageRunsItsLoopDuringALookup`.

A paced send of 64 MiB with that stall takes 5.9 s without another fault. These are single runs on a shared machine:

| Further fault | Before | After |
|---|---|---|
| Placement service killed | 10.5 s | 5.9 s |
| Placement service paused | 10.7 s | 6.3 s |
| etcd killed | 13.1 s | 6.0 s |
