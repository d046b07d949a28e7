# G58: a guest used a size that no member had stored

**Found by** the simulator. etcd's reply to a resize was lost, the guest wrote beyond the old size, and etcd was rolled back.
The recovery restored the old size, and the takeover rejected that write for ever.

**Cause.** The attachment took the size from its own read of the record, while the owner still awaited its swap. Only the
owner sends the record to the members. A `volume verify` had grown their replicas, so they accepted the write.

**Fix.** The attachment of a serving owner takes a size only once that owner has it.

**Test.** `OwnerWaitTest.GuestSeesNoResizeThatItsOwnerHasNotSentToTheMembers`.
