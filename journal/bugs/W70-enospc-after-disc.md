# W70: a write got ENOSPC if DISC followed it

**Found by** an independent model tester of the protocol, as a regression of [G22](G22-reconnection-in-a-full-cluster.md).

**Cause.** DISC cancelled the writes that waited for space, although their client still read the replies.

**Fix.** Only the close of the connection cancels them.

**Cost.** As in 0.4.0, the volume's other connections wait until then, or until there is space.

**Test.** `test_write_waits_for_space_after_disc_until_the_connection_closes`.
