# A16: a passed socket with `SO_LINGER` blocked an I/O thread

**Found by** an independent model tester of guests, on both frontends.

**Cause.** The I/O thread dropped the last reference to the socket, and that close waits for as long as the client has chosen. The audit
found more ways to the same close: an unread message, a connection that was refused or never accepted, an out-of-band byte, the
compaction of a connection's descriptor log, and the `exec()` of a reload. The keeper had them too.

**Fix.** A client's socket, and each descriptor from it other than an eventfd, carries a closer, which closes it on another thread and
interrupts a linger. See [the design](../client-descriptors.md).

**Cost.** NBD receives with `recvmsg()` instead of `recv()`. Memory files on FUSE are refused.

**Tests.** `test_lingering_socket_delays_no_other_volume`, `test_lingering_socket_delays_no_other_connection_of_the_keeper`,
`BlockedTaskFillsOnlyItsOwnQueue`.
