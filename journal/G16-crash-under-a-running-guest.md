# G16: a daemon's crash under a running guest

**Found by** independent model testers of guests. The [keeper](L13-connection-keeper.md) fixed the case of a paused guest, also
for a stopped daemon. Two cases are open.

**A suspend during the outage spoils a later save.** At the reconnection, QEMU 7.2 starts the rings of the paused guest with the
same messages as for a running one, and never stops them. The daemon completes the waiting request, and QEMU saves its old index.
The keeper could hold running guests too. That was rejected without building it: the keeper returns a connection after the next
daemon has begun to serve, so a repeated write could take effect twice for a client that has seen no disconnection.

**libvirt's NBD disks get errors.** The requests that the daemon has read die with it, so the connection must close. QEMU repeats
them only with `reconnect-delay`, which libvirt 9.0 cannot set.

**Tests.** Two expected failures in `tests/qemu/test_known_issues.py`.
