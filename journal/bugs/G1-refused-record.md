# G1: a refused write blocked its volume

**Found by** independent model testers of the store and of the protocol. After a guest filled a thin store's file system,
or many guests filled small stores at once, discards and `volume detach` waited, and after a crash of the owner reads too.

**Cause.** The store refused a record that already had a sequence, and records commit in order. A full file system had
no margin between the report and the refusal. The margin of the capacity ignored tails, and was 24 MiB however many
volumes had 8 MiB in flight.

**Fix.** Tails count as used. A thin store accepts appends into its reserved segments after it has reported the full
file system. Members divide the margin among their replicas and report the share, and owners stay within it:
see [Appends in flight](../../docs/store.md#appends-in-flight).
After a restart, all reads also waited for the repeated writes, which waited for space. Now only overlapping ones do.

**Cost.** A thin store with a replica reserves three more segments. A volume may have less than 8 MiB in flight on a thin
store with more than two replicas, or on a store with about 4 GiB or less available, and 256 KiB for one round trip after a
handover. The effect on throughput was not measured.

**Not fixed.** The window is a share, not a reservation. A volume that commits on other hosts keeps sending to a nearly full
member and can use up its margin, as can the map. An idle owner learns of that only with its next heartbeat.

**Later.** A nearly full member now gets no data while others have space: see [space-allowance](../space-allowance.md).

**Later still.** On a full file system, the store refuses a replica that has appended more than its window while almost half of the margin remains, which is left to the others.
It reports a window of zero one segment earlier, so an owner that obeys it is not refused. Partial discards therefore stop earlier. The test is `ReplicaLeavesTheAppendWindowsOfOthers`.
A reservation of all windows was not built: it would leave no margin to partial discards, unless each replica had a window of its own.
Space for growth is still not reserved in each store, which is the cause of [G2](G2-overfull-deadlock.md).

**Rejected.** Ending the epoch before the refused record: a takeover cannot prove that a record was never committed.
Sending a nearly full member no more data: it would become incomplete sooner, and its catch-up may use the same margin. Neither was built.

**Tests.** `test_full_cluster.py`, and `SegmentPoolTest.FullFileSystemAcceptsTheAppendWindow`.
The expected failure `ReplicaLeavesTheWholeAppendWindowsOfManyOthers` shows that a window is no reservation.

**More tests:** `test_waiting_write_blocks_nothing_on_a_full_file_system`, `test_discards_continue_after_a_burst_of_many_guests`,
`test_read_passes_a_write_that_is_repeated_in_a_full_cluster`.
