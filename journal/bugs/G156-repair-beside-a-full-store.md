# G156: repairs into the hosts' other stores left one complete copy

**Found by** an independent model tester of the fix of [G96](G95-planner-does-not-finish.md).

**Symptom.** Three hosts with two stores each. A growing volume filled one store on each, and its writes waited with three complete copies.
After the replacement delay two repairs started in the other stores. The guest wrote another 35 to 60 MiB, and then waited for good with one complete copy.

**Cause.** The new members resumed the writes, which the old copies missed. Those writes took the space for which the fills had been admitted.

**Fix.** While a host's copy is complete but refuses writes, a copy into its other store needs room for twice the data, or for the volume's size if that is less.
The volume has one such copy at a time. So writes resume only with the last, when the others are complete.

**Rejected.** Requiring the volume's size: a thin volume larger than a store would wait beside an empty device, which is G97 again.

**Remains.** A guest that writes faster than the last fill, and more than the volume holds, still leaves that one copy incomplete.
A fix would hold writes back until the fill ends, which stops the guest for that time, or reserve the fill's space in the store. Neither was built.

**Test.** `RepairBesideACompleteCopyNeedsRoomForGrowthAndRunsAlone`. The expected failure `RepairBesideAFullStoreKeepsThreeCompleteCopies` shows the rest.
