# W130: a reload exempted the writes in flight from the I/O limit

**Found by** an independent model tester of clients: 1,313 writes in 8 s at 100 IOPS, with 512 in flight and one reload.

**Cause.** Writes pass the limit until the attachment serves, because it must have all repeated writes by then. They were not charged either.

**Fix.** They still pass at once, but are charged, so later requests wait for them. The tester's script then counted 813 of 822 allowed writes.

**Cost.** A write that the previous daemon had already admitted is charged twice.

**Tests.** `WritesBeforeTheStartPassAtOnceAndDelayLaterOnes`.
