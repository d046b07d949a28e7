# Flaky integration tests, `test_a*` to `test_m*`

A plain loop of these 618 tests passed even at a load average of 400, so it finds little. A loop that stopped one daemon at a time for up to 0.4 or 0.8 s, and delayed
the tests' commands by up to 1 s, found all of the following failures.

| Test | Cause | Change |
|---|---|---|
| The teardown of any dev cluster | After SIGTERM, etcd 3.4 can close its database under a read whose client has exited, and panics with `tx closed`. | etcd's log counts only if etcd has exited by itself. |
| `test_salvage_of_a_copy_that_missed_a_flatten` | A bug of the product: [W216](bugs/W216-salvage-after-a-recorded-end.md). | The product. |
| `test_returning_member_receives_only_the_changed_blocks` | A copy that is slow at the attach misses the first writes, which commit on a spare. Its `filled_bytes` is then positive before the test's fault. | It and two tests in `test_disk_failures.py` compare with the earlier value. `create_filled_guest()` waits for such a copy. |
| `test_moving_again_and_back_before_the_copy_finishes`, `test_host_killed_during_a_copy_is_replaced` | A copy transfers as many chunks at once as its rate requires. On a loaded machine at 4 MiB/s, that was all eight: `locality` was 0 for 7.7 s, and partial for about 0.5 s. | `serialize_copies()` limits the rate to 1 MiB/s until the test has seen the partial copy. Two chunks then run at once. |
| Two tests of interrupted imports in `test_images.py` | They paused one of three hosts and then started the import, which is refused once that host is down, 2 s later. A delay of 2.6 s after each kill and pause showed this. | A wrapper of `qemu-img` pauses the host when the copy starts. |

A plain run found one more, which was a bug of the product: [G256](bugs/G256-format-after-the-files-return.md).

Changed after reading, without a failure:

- `corrupt_stored_data()` called `stat` on every file of the data directory, where the daemon renames files.
- A spare may still hold the block that `test_repair_that_cannot_finish_lets_other_copies_reach_its_host` corrupts on every copy.
- The test of `host_without_etcd` waited for any warning, and then required that one.
- A polled `min_durable_copies` or `locality` is null while a member does not answer.

Not changed, because each needed a load average above 200:

- `test_fault_benchmark.py` runs four faults within one timeout of 120 s. It took 46 to 99 s, and exceeded the timeout twice while it made progress.
- `test_aged_stores.py` and `test_real_shape_drains_under_all_conditions` each exceeded pytest's 600 s once, on six cores that they shared with 20 other clusters.
- `volume prepare-migration` exceeded its deadline of 4.5 s twice.
- A test took 85 s to corrupt a block on three copies, and the scrub repaired the first meanwhile.

`test_storage_migration_waits_for_the_takeover_that_moves_a_new_volume` needs its drain to begin before the paused hosts count as down. It failed only with a delay of 2.6 s after each pause, and is unchanged.
