# G113: XML that names a volume twice breaks the hook

**Found by** an independent model tester of guests.

**Symptom.** After `virsh attach-device` of a second disk on one volume, the domain's stop left all its volumes attached. During a `blockcommit`, `domain add-volume` failed.

**Cause.** The parser rejected a repeated socket for every operation, also the repetition in one disk's `<mirror>`.

**Fix.** Only a start, restore or incoming migration is refused, and only for two different disks.

**Tests.** `test_domain_with_two_disks_on_one_volume_is_released_but_does_not_start` and `ReportsAVolumeOfTwoDisksButNotOneThatAMirrorRepeats`.
