# G219: a crash during a store's boot counted as a power loss

**Found by** the simulator, in one of 80,000 seeds.

**Symptom.** Two daemons crashed shortly after a store had opened, and a third host was lost. The takeover waited for that host or its removal,
although the guarantees say that a crash does not count. No data was lost.

**Cause.** A store was intact only if its device, etcd and the shared memory named the same boot. A boot changes the three in separate steps.
It also cleared the final watermarks of stores that had not opened yet, and could overwrite their shared memory if the directories had changed their order.
The simulator excused every crash before the host was in service, so it showed only the last of those intervals.

**Fix.** The daemon copies each store's [proof](../restart-evidence.md#a-crash-during-the-start) to a second mapped file when it starts, adds the next boot count before
the store gets it, and discards the proof before the first reply. The simulator now excuses only a host that has never been in service at a crash.

**Cost.** One more file in `socket_directory`. No format in etcd or on a device changes.

**Tests.** `MembersStayIntactAcrossCrashesDuringAStart`, `MembersStayIntactAcrossCrashesAfterACleanReboot` and `ProofOutlastsACrashDuringTheBoot`.
`PowerLossDuringAStartEndsTheProofOfACrash` and `ProofOfAnEarlierCrashDoesNotHideARollback` check the converse.
