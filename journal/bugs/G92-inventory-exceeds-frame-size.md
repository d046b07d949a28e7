# G92: no recovery is possible once a host's records exceed 16 MiB

**Found by** two independent model testers: of the limits and of backups.

**Symptom.** With 14,336 small replicas on a host, each recovery failed with `frame_bytes=17247564 exceeds the limit of 16777216`, and the metadata stayed frozen.

**Cause.** An inventory has the record of every replica, and was one reply.

**Fix.** The host serializes its inventory once, and sends it in pages of 1 MiB under a random transfer id, each with its own timeout.
It retains at most four inventories, until their last page or 60 s without a request. An interrupted transfer fails, and the next round starts another.

| Rejected | Why |
|---|---|
| Pages by replica id, each read from the stores | During a survey, replicas are created and deleted between pages. One could be in neither the replicas nor the deletion markers, and each list would need a cursor. |
| Larger frames, or compression | Only moves the limit. |

**Cost.** Four protobuf fields, and one round trip for each MiB. A host or a command of 0.5.0 still uses one reply, with its limit.
An inventory above 2 GiB, which is 140,000 replicas with 128 snapshots on one host, fails the survey.

**Tests.** `ReadsInventoriesThatExceedOneFrame` and `AcceptsAHostWithoutPagesAndRepeatsAnInterruptedTransfer`.
