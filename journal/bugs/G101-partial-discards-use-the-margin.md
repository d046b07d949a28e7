# G101: unaligned discards used up a full store's margin

**Found by** an independent model tester of the store. In nearly full stores, discards that did not end at a 4 KiB boundary raised the live data
from 83% to 98%. Other volumes' overwrites then waited, and the clone that had been discarded could be neither detached nor deleted.

**Cause.** The owner admitted the zeroing of a part of a block as a discard, because its data record replaces the old block. If that block belongs
to a snapshot or an ancestor, the record adds one. The store finally refused a record that had a sequence, which blocks all later ones.

**Fix.** In a volume with a snapshot or an ancestor, it is admitted as a write, so it waits before it gets a sequence.

**Cost.** On full stores such a discard waits for space, also if its block happens to be unshared or zero: the owner does not know a block's version
when it admits a request. Its whole blocks, and later aligned discards, still proceed. Ignoring the partial blocks was no option, because discarded sectors read as zeros.

**Test.** `test_unaligned_discard_of_a_snapshots_block_waits_for_space`.
