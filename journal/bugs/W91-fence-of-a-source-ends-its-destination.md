# W91: `host fence` of a source detached its destination's guest

- **Found by** an independent model tester's recorded histories. Version 0.4.0 has it too.
- **Symptom:** a destination had acknowledged a write, and could not reach etcd for 1.5 s. `host fence SOURCE --force` succeeded, and that guest got errors.
- **Cause:** the command waited 1 s for the switchover's record, and then fenced the volume by the record that still named the source.
- **Fix:** it first asks a destination that is up for its report, and fails if that has a later epoch or does not arrive.
- **Correction,** found by an independent model tester of the fix: a restarted source's claim outranked that epoch. The comparison is with the opened one.
- **Cost:** one more call for a volume with a prepared migration.
- **Limit:** a switchover that begins after that report can still be fenced, as can a destination that counts as down.
- **Test:** `test_fence_of_the_source_spares_a_destination_that_is_not_recorded`, and the expected failure
  `test_fence_of_the_source_spares_a_destination_that_counts_as_down`.

**Closed** by [the fence as a takeover](../fence-as-takeover.md), which replaces these fixes and limits.
