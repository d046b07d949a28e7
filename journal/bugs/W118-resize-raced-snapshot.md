# W118: a concurrent resize and snapshot exceeded `max_overcommit`

- **Found by** two independent model testers, of snapshots and of the store.
- **Symptom:** both commands succeeded, and `status` showed 1.34 at a limit of 1.
- **Cause:** the limit counts only the largest pending result of a volume, because swaps order its commands. But the resize reserved
  once, and its swap was then applied to a record with the new snapshot.
- **Fix:** the request names the reserved bytes, and the owner's change refuses a result above them. Each attempt that needs more reserves again.
- **Rejected:** adding the pending growths up. A growth counts twice between its swap and the end of its command, which refuses commands
  that fit. A required `snapshots_version` would also make a resize fail for a deletion, which only frees space.
- **Cost:** one field in the request. An owner that still runs 0.5.0 ignores it.
- **Tests:** `ResizeCountsASnapshotThatOvertakesIt`, and the mutation `resize_requires_reservation`.
