# G12: a reload or restart beside a hung device stops every guest

**Found by** an independent model tester of crashes and hangs.

**Symptom.** After SIGHUP with an idle, frozen device, a guest without a replica there had no reply for 40 s.

**Cause.** The reload's check saw only overdue requests, and an idle store has none. The stop's steps then timed out, and it
suspended the guests although Linux could not end the process.

**Fix.** The daemon first checkpoints each open store, and syncs the directory of each that is opening. Without an answer, it
refuses a reload. It cannot refuse SIGTERM, so it serves connected guests until the device answers, and sends
`EXTEND_TIMEOUT_USEC` meanwhile. That message has not been tested under systemd.

**Cost.** One more checkpoint, before the stall. `dev` commands wait 60 s instead of 10 before they kill a host.
A hang that begins after the probe still stops the guests.

**Tests.** `test_reload_is_refused_while_an_idle_device_hangs`, `test_restart_serves_guests_until_a_hung_device_answers`.
