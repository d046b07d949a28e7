# G153: one unreadable block kept other volumes' copies from a host

**Found by** an independent model tester.

**Cause.** A block that is damaged on every copy keeps its repair from completing. The repair counted as running, and no drain or local copy starts to a host that receives one.
It was never called stuck, because that needs a complete source.

**Fix.** While no member is complete, a fill that has not advanced for 15 s counts against no limit. It keeps its space and its retries, and counts again when it advances.

**Tests.** `test_repair_that_cannot_finish_lets_other_copies_reach_its_host`, `CopyWithoutACompleteSourceIsSourcelessOnceItStopsAdvancing`.
