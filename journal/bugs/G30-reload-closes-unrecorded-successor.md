# G30: a reload closes the connection of a guest that arrived while etcd was down

**Found by** an independent model tester of crashes and hangs.

**Symptom.** After a direct migration without etcd and a reload of the destination, the guest's connection was reset,
although its attachment owned the volume 10 s later.

**Cause.** As in [G38](G38-reload-closes-predecessor.md): the record did not name the attachment yet.

**Fix.** The restart state has the handover that the attachment received. While the record can still get that handover, requests
wait. The restored attachment claims nothing by itself.

**Cost.** The guest waits for etcd and for the source. The stopping daemon must have the fix.

**Test.** `test_unrecorded_successor_waits_for_etcd`.
