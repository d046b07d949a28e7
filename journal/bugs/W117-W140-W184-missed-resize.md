# W117, W140, W184: a saved guest missed a resize

**Found by** independent model testers of guests, in [W30's fix](W30-resize-of-a-saved-guest.md); W140 and W184 by reading.

**Symptom.** After a save, a resize and a restore, a vhost-user guest kept its old size.

| Id | Cause | Fix |
|---|---|---|
| W117 | The keeper set no size mark. | It sets the mark from the size in the connection's record. |
| W140 | The mark had 13 bits, so a growth by a multiple of 8,191 sectors was invisible. | The length of the next used element has 31 more. Marks of 0.5.0 lack them, and are compared as before. |
| W184 | A ring whose used index had wrapped to 0 counted as unused, and got no mark. | The ring remembers that it has had a completion. |

**Rejected.** The available event index has 16 free bits, but each start overwrites it before the size is known. Bits in an element's head index would crash a guest that
resumes under 0.5.0. The first fix of W184 read the last used element at the stop, when a new kernel may have reused an unused ring's memory.

**Cost.** If a guest is paused with its whole ring completed and unconsumed, one element has a wrong length, which Linux's block driver ignores.

**Tests.** Those marked with these ids in `src/frontend/vhost_user_blk/server_test.cc`.
