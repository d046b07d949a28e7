# W1: `abort-migration` succeeded while the destination kept the volume

**Found by** independent model testers of the protocol and of recorded histories.

**Cause.** A destination that takes over is recorded as both attachment and successor. The cancellation went to that
host, waited until it served, and cleared a successor that was already empty.

**Fix.** The host refuses a cancellation if it is the observed successor. The command then reads the record again, and
returns the volume to the source unless the destination has written. Treating the state as migrated in the placement
service was rejected, because the record may still name the predecessor of an earlier migration.

**Tests.** `FailedHandoverTest.AbortDuringTheDestinationsTakeoverFailsIfThatWrites`.
