# G23: an unaligned discard waited in a full cluster

**Found by** an independent model tester of the protocol, with a discard at sector 63.

**Cause.** A partial block of a discard is a data record, and waited in the queue of writes.

**Fix.** Such parts have their own queue, and need only the append window, which a nearly full store still grants. A block
that becomes all zeros is written as a record without data, so the live data never grows.

**Cost.** None known. These parts still wait once a store's margin is used up.

**Test.** `test_unaligned_discard_continues_in_a_full_cluster`.
