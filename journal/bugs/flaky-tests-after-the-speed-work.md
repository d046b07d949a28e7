# Tests that failed only sometimes

The whole integration suite ran in a loop beside compilers, at load averages of 100 to 180 on 32 cores.

| Test | Cause | Fix |
|---|---|---|
| `test_each_message_gets_one_reply_while_daemons_and_keepers_are_killed` | Probably [G201](G201-delayed-release-closes-a-connection.md) | In the product |
| `test_hung_device_affects_only_its_store` | `volume show` called an absent replica complete while no member knew of a commit, so `volume verify` ran before the replica's creation | In the product: `AbsentReplicaIsIncompleteBeforeAnyMemberKnowsOfACommit` |
| `test_largest_reads_on_all_connections_use_bounded_memory` | A thread that is busy for 100 ms adds 64 MiB of huge pages once, and on a loaded machine three did | The test omits those mappings, and its bound is 192 MiB instead of 256 |
| Any QEMU test | The guest's kernel had a soft lockup during its boot, once. QEMU 7.2 can keep an outdated translation when one emulated CPU patches code that another runs. That cause is inferred, not reproduced. | The guest boots on one CPU, and starts the others afterwards |
| `test_status_names_a_volume_whose_request_does_not_complete` | Both spares held most of the volume, although the test had waited for them to report no data, so one presumably served the read. Pausing the copies during the fill did not reproduce that. | The test also corrupts the block on each spare that has it |
