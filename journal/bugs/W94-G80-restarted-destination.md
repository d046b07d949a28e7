# W94, G80: a destination loses its epoch before recording it

**Found by** an independent model tester of the core. A prepared destination acknowledged a write, and its source died. Before the
switchover was recorded, the destination restarted, or the source returned for long enough to seal it.

## W94: `host fence` of the source detached the destination's guest

- **Cause:** [W91's fix](W91-fence-of-a-source-ends-its-destination.md) took a report without a later epoch for proof that no switchover had happened.
- **Fix:** the command also inspects the members. If one has the release, it finishes the switchover, as `volume migrate` would.
  Failing instead would last until the guest writes.
- **Correction,** found by an independent model tester of the fix: the wait for the source's own member made the command expire with a slow etcd.
  It skips that member, and those that count as down.
- **Cost:** one more call to each member of a volume with a prepared migration. The volume stays on the destination even if its guest has exited.
- **Limit:** it does not cover an abort, whose destination takes over only with proof from the owner, or an unprepared migration,
  whose destination the record does not name. The test is an expected failure for the latter.
- **Test:** `test_fence_of_the_source_finishes_a_restarted_destinations_switchover`.

## G80 (open): that destination's reads wait

- **Cause:** it knows only of its preparation, so it waits to forward reads to the source. A write, `volume migrate` or `host fence` makes it take over.
- **Rejected without code:** a takeover for a read. QEMU reads on the destination while the source's guest still runs.
  A fix needs the destination to inspect the members itself.
- **Test:** `test_restarted_destination_reads_without_its_source` is an expected failure.

**Closed** by [the fence as a takeover](../fence-as-takeover.md), which replaces these fixes and limits.
