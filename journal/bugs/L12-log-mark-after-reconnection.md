# L12: stale memory after two crashes of the source's daemon

**Found by** an independent model tester of guests. A read from before a reconnection completed during a
migration, and the daemon crashed again. The destination ran with about 2,000 of its 4,096 pages stale.

**Cause.** After a reconnection the log mark waited for a new request, because QEMU never stops the rings of a
paused guest. Earlier requests therefore completed without a mark.

**Fix.** While the log is on, every publication of a completion sets the mark first. The mark and the used index
are adjacent: a destination that lacks the mark has an old index too, which differs from QEMU's copy and is refused.

**Cost.** None for a paused guest that completes nothing during the migration.

**Test.** `LostRecordTest.RefusesAfterAChainFromBeforeTheReconnectionCompletedWhileLogging`.
