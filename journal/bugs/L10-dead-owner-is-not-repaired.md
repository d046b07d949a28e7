# L10: no repair after the owner died during its local copy

**Found by** an independent model tester of client histories.

**Symptom.** A volume had migrated to a fourth host. A far copy missed some writes, and then the new owner died. Those
writes stayed on two hosts for 12 replacement delays. In a second variant, a prepared destination died before it had
recorded the handover: nothing repaired the volume, and its condition was only `volume_state_unknown`.

**Cause.** A deputy started only if fewer than three full members were live. But a write commits on any three hosts,
so live full members need not be complete. The condition considered only the recorded attachment.

**Fix.** Every volume whose guest's host is absent gets a deputy. A destination that is down, while its source no longer
reports the volume, counts as the owner. The write-up suggested a deputy only for volumes with a step or a suspect member.
That would miss a member that was partitioned and never restarted, because only an owner sees that it is behind.

**Cost.** One takeover for each volume of an absent host that had no copy there.

**Tests.** `DeadOwnerTest`, and `ConditionsTest.DestinationThatStopsBeforeRecordingTheHandoverIsTheOwner`. The simulator
had hidden the bug, because its operator forced an attach as soon as the faults ended. For half of the volumes on lost
hosts it now waits for three complete copies first.

**More tests:** `dead_owner_test.cc`.
