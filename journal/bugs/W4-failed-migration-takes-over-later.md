# W4: the destination of a failed migration took the volume later

**Found by** independent model testers of the protocol and of recorded histories.

**Cause.** A requested handover was a flag that never expired, and so was the permission to take over from a silent
source.

**Fix.** A command's request has its deadline, which also goes to the source with the release request and limits the
claim. A guest's request ends when it disconnects with no write waiting. Without either, the destination renews its
preparation; proof of a release still completes the handover.

The first version passed the scripts but not the simulator, which delivers a guest's release request after the
partition. Such a request has no deadline, so a source whose guest has resumed now refuses it. A destination that still
has a guest then takes over.

**Tests.** `FailedHandoverTest`.

**More tests:** `FailedMigrationLeavesTheVolumeWithTheSource`, `DestinationWhoseGuestHasExitedDoesNotTakeOver`.
