# G49: the connection keeper outlasted the package's removal

**Found by** a model developer, from the source of systemd 252.39. Nothing was run under systemd.

**Cause.** With `KillMode=process`, a stop signals only the daemon. A keeper that holds a connection runs until QEMU closes it.

**Fix.** `prerm` runs `systemctl kill` after the stop. systemd keeps a stopped unit's control group while it has processes.

**Also confirmed in that source.** A remaining keeper does not prevent a start. The descriptor store survives a restart and an
automatic restart, and is released after a stop.

**Tests.** `test_removal_kills_the_connection_keeper`, with a mock of `systemctl`, and `test_stop_with_a_running_guest_leaves_no_keeper`.

**Later.** The keeper also holds running guests, and exits with the last one: see [the shared connection state](../vhost-user-connection-state.md).

**More tests:** `test_keeper_exits_with_the_last_guest_of_a_stopped_daemon`.
