# W30: a guest that resumed in another QEMU missed a resize

**Found by** an independent model tester of guests, with a resize between a suspend or save and a migration or restore.

**Cause.** The new QEMU reads the new size at its start, and version 7.2 interrupts the guest only if its own copy changes.

**Fix.** A ring's stop leaves a 13-bit hash of the guest's size in the used ring's flags, and its start clears that. If the hash
differs, the daemon announces a size that is one sector too small, and then the true one. The guest sees its disk grow twice.

**Rejected.** Doing that at every migration would shrink the disk for a moment. A permanent mark would be visible to running drivers.

**Limits.** The hash misses growth by a multiple of 8,191 sectors, and a state that 0.4.0 or the keeper stopped has none.

**Tests.** Those marked W30 in `server_test.cc` and `tests/qemu/test_vhost_user_disk.py`.

**More tests:** `test_guest_sees_a_resize_when_it_resumes_in_another_process`.

**More tests:** `ChangesTheSizeTwiceOnlyForAGuestThatMissedAResizeInAnotherClient`.
