# L13, G16: stale memory or a hung disk after a daemon's crash

**Found by** independent model testers of guards and of guests; two cases were already recorded. After the source's
daemon crashed in a migration, the guest ran with about 2,000 stale pages if it had unloaded its driver, or if the
destination's daemon was down, crashed or had restarted. A paused domain was killed at its resume. With QEMU 7.2, a crash
while a guest was paused ended its reconnections (G16).

**Cause.** QEMU discards the dirty log at a disconnection. The refusal works only if QEMU asks a backend, and it does not
without a driver or a connection. A planned restart also forgot that QEMU had read the configuration.

**Fix.** QEMU no longer sees these crashes. 2 ms after its last message, a session that is logging or stopped packs its
state as for a planned restart, and sends that socket to a keeper process. Before the next message it empties the socket,
which revokes the state without any exchange. When the daemon dies, the keeper runs the same session code without a
volume. It stops a ring at its used index, so the destination repeats the unfinished requests. If they are not a suffix of the
ring, it answers an index that QEMU refuses to load. The restart state now also has the reading of the configuration.

A stop closed the connections too, because the daemon cannot tell it from a restart. So the keeper also gets a copy of each
suspended connection, and the other end of the restart state's socket. Linux reports there whether that state was read or
closed unread, so exactly one process continues the connection, without a timeout.

**Cost.** One idle process on hosts with vhost-user guests, and `KillMode=process`, which was not run under systemd.

**Rejected.** A descriptor that QEMU itself holds keeps the connection open, but nobody can answer on it or close it.
systemd's descriptor store answers nothing either, so QEMU would block for as long as the daemon is down.

**Remains.** Two cases are a real disconnection. The marks then refuse the guest, unless it has no driver, or its destination
is disconnected too.

- The daemon and the keeper are both killed. No fix is possible: no process is left to answer QEMU, and QEMU then asks no backend.
- A crash comes within 2 ms of a control message. Reading a message, answering it and saving the state are separate system calls,
  and the protocol cannot repeat a message, so a keeper could not know whether QEMU awaits a reply. Saving after each message would
  only shorten the window, at the cost of the pause.

**Tests.** `tests/qemu/test_connection_keeper.py`, and those marked L13 in `server_test.cc`. The tests of the refusal now
kill the keeper with the daemon. Both remaining cases are expected failures in `tests/qemu/test_known_issues.py`.

**Later.** The 2 ms window is closed, and systemd covers a killed keeper: see [the shared connection state](../vhost-user-connection-state.md).

**More tests:** `test_memory_is_correct_if_the_guest_unloads_its_drivers_after_the_crash`,
`test_memory_is_correct_if_the_source_daemon_is_stopped`, `test_guest_is_intact_if_both_daemons_are_down_at_the_end`,
`test_stale_guest_is_refused_while_the_destination_daemon_is_down`,
`test_memory_is_correct_if_a_supervised_daemon_is_killed_with_its_keeper`, `test_control_message_crashes.py`.

**More tests:** `ResetGuestIsRefusedAfterARestartOfTheDestination`, `StopLogsAUsedRingWhoseServerWasKilledBeforeLoggingIt`.

## Why the rest has no fix in remora

It needs the end of every process that holds the connection, during a migration. QEMU then discards the dirty log and continues.

- **The source** has no process left that could answer QEMU or cancel the migration. A further holder only adds one to the processes that must end.
- **The destination** can stop the guest only by withholding a reply. QEMU sends no ring start for a guest without an active driver, and nothing to a disconnected daemon.
- **A guest that resets the device first** (`ResetGuestWithoutARequestIsRefused`) presents empty rings and no in-flight region, after one read of the configuration. A cold boot presents the same, and so does
  a correctly migrated guest that loads its driver late. A rule that refuses one refuses all three.
- **libvirt's hook** cannot tell this source from one whose keeper has kept the log, since neither has a daemon to ask. Killing every guest that arrives from a host without a daemon would end
  the migrations that are correct today, and would still race with the guest's first instructions.

QEMU would have to fail a migration whose backend disconnects while it logs. This is an argument; nothing was built for it.
