# G16: a daemon's crash under a running guest

**Found by** independent model testers of guests. The [keeper](L13-connection-keeper.md) fixed the case of a paused guest, also
for a stopped daemon. Two cases are open.

**A suspend during the outage spoils a later save.** At the reconnection, QEMU 7.2 starts the rings of the paused guest with the
same messages as for a running one, and never stops them. The daemon completes the waiting request, and QEMU saves its old index.
An attempt let the keeper hold running guests too. The domain was then saved and restored, and its write completed, in one run. It was
not kept. The keeper outlasted every stop with a running guest, which fails `test_stop_with_a_running_guest_leaves_no_keeper`. And by the
code, it returns a connection after the next daemon has begun to serve, so a repeated write could take effect twice for a client that
has seen no disconnection. That daemon would have to wait for the keeper's connections before it serves.

**libvirt's NBD disks get errors.** The requests that the daemon has read die with it, so the connection must close. QEMU repeats
them only with `reconnect-delay`, which libvirt 9.0 cannot set.

**Tests.** Two expected failures in `tests/qemu/test_known_issues.py`.

**Later.** Running vhost-user guests are kept too, and the NBD case is a stated limit: see [the shared connection state](../vhost-user-connection-state.md).

**More tests:** `test_guest_still_reconnects_after_a_crash_while_it_was_paused`,
`test_domain_that_was_suspended_during_an_outage_can_be_restored`, `test_nbd_domain_pauses_at_a_crash_and_keeps_its_writes`.

**An attempt to let the hook set `reconnect-delay`.** libvirt ignores a hook's output at a start, and QEMU 7.2 refuses to change the option with `blockdev-reopen`.
Replacing the node works on a stopped plain QEMU: add a temporary NBD node, move the format node to it, add libvirt's node again with the option, and move back.
That was not built into the hook. It takes six monitor commands for each disk at every start, migration and hot-plug, unknown to libvirt, and an interruption leaves a node that libvirt cannot unplug.
`test_nbd_domain_pauses_at_a_crash_and_keeps_its_writes` has the expected failure.
