# L40: a reload lets a resumed source take a paused guest's volume

**Found by** an independent model tester of the clients.

**Symptom.** A migrated guest was paused on the destination, whose daemon then reloaded. The source was resumed, and took
back a volume that the guest had not written yet.

**Cause.** The restart state had only a connection's messages. With stopped rings, they look like a guest that never started.

**Fix.** The state says whether the guest has started, and the new backend reports that to its attachment.

**Cost.** None. The stopping daemon must have the fix, so the restart that replaces 0.4.0 still forgets a paused guest.

**Test.** `test_resumed_source_gets_no_volume_from_a_paused_guest`.
