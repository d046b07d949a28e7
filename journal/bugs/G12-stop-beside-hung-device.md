# G12: a reload or restart beside a hung device stops every guest

**Found by** an independent model tester of crashes and hangs.

**Symptom.** After SIGHUP with an idle, frozen device, a guest without a replica there had no reply for 40 s.

**Cause.** The reload's check saw only overdue requests, and an idle store has none. The stop's steps then timed out, and it
suspended the guests although Linux could not end the process.

**Fix.** The daemon first checkpoints each open store, and syncs the directory of each that is opening. Without an answer, it
refuses a reload. It cannot refuse SIGTERM, so it serves connected guests until the device answers, and sends
`EXTEND_TIMEOUT_USEC` meanwhile. That message was checked against the source of systemd 252, but not run under it.

**Cost.** One more checkpoint, before the stall. `dev` commands wait 60 s instead of 10 before they kill a host.

**Second fix.** A hang that began after the probe still stopped the guests, because the steps' timeouts expired. With connected
guests, the stop now waits for the stores' closing and the data directories' blocking calls before it suspends them.
`test_stop_with_hung_device.py` reaches that window with a lease on the configuration file.

**Third fix.** A stop did not wait for a store that was replaying its log. A store can now be closed at any step of its opening,
and the stop waits for that (`StopWaitsForTheRequestsOfAnOpeningStore`, `CloseDuringOpeningTest`). Waiting for the opening instead
might never end on a full file system.

**Fourth fix.** A stop did not close a store that had opened but was not in service, such as an outdated one or a copy. Its
destructor then waited for the device while the guests were suspended. The data directory now closes any store that the node
has left open, and the stop waits for that (`StopWaitsForTheClosingOfAnOpenStore`, `test_stop_with_hung_device.py`).

**Tests.** `test_reload_is_refused_while_an_idle_device_hangs`, `test_restart_serves_guests_until_a_hung_device_answers`.

**More tests:** `test_reload_serves_guests_if_a_device_hangs_after_the_probe`,
`test_reload_serves_guests_if_a_store_hangs_while_it_is_out_of_service`, `test_reload_serves_guests_while_the_opening_of_a_store_blocks`.

**More tests:** `CompletesAfterAnyStepAndKeepsTheData`.
