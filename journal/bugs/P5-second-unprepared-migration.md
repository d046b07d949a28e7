# P5: an unprepared migration directly after another waits for etcd

**Found by** an independent model tester of the pause. At a 3 ms round trip its median pause was 58 to 67 ms.

**Cause.** A takeover follows only one handover that the record does not show, so the second release waits until etcd has
recorded the first.

**Open.** Waiting at the end of the first command would put etcd into every unprepared pause. Following a chain of
unrecorded handovers needs claims that outrank an unknown number of epochs, and a new proof of the takeover; it was not built.

**Test.** `test_second_unprepared_migration_needs_no_etcd`, an expected failure.

The limit is now [part of the contract](../command-tokens.md), and a test of what holds replaces the expected failure.
