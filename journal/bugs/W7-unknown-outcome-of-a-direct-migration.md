# W7: a failed unprepared migration took effect later

**Found by** a model review of the recorded faults, and reproduced by an independent model tester of the protocol.

**Cause.** The source had released and the members had stored the destination, so the handover must finish. Without etcd
neither side can learn that, and both the error and `volume show` named only the source.

**Fix.** The error names both hosts. The source reports its unrecorded release, and `volume show` gives that host as
`migration_destination`.

**Tests.** `test_failed_direct_migration_names_both_possible_owners`.
