# L11: the daemon wrote past a BIOS guest's ring

**Found by** an independent model tester of guests. With `queue-size` 256 or more, SeaBIOS did not boot.

**Cause.** Without `EVENT_IDX`, the ring's marks were stored in `avail_event`. That field exists only with
the feature, and SeaBIOS has its ring size there.

**Fix.** Every ring keeps its marks in the used ring's `flags`, so such guests keep their protection. No
event index is read, written or required unless it was negotiated. Without `EVENT_IDX`, bit 0 still
suppresses notifications and the marks are bits 1 and 2.

**Cost.** VIRTIO gives the device that field, but defines only bit 0. A driver that compared the whole field with
zero would omit notifications while a mark is set. Linux and SeaBIOS were run. The marks of a guest without
`EVENT_IDX` are not recognized in a migration between 0.4.0 and a later version.

**Rejected.** A mark in the next used element: when the ring is full, the guest has yet to read that one.

**Test.** `SplitRingTest.WritesNothingAfterTheUsedElementsWithoutEventIndexes`.
