# L98: the driver reported an unconfirmed snapshot as created

- **Found by** an independent model tester of OpenStack, by reading. The loss itself was not reproduced.
- **Symptom:** after the error code `unknown`, the repeated `snapshot create` answered `already_exists`, which the driver took for success. A loss of etcd's data can remove such a snapshot.
- **Cause:** the driver repeated every command alike.
- **Fix:** it deletes the snapshots before the repetition, as [the manual](../../docs/snapshots.md#create) requires.

**Tests:** `test_unconfirmed_snapshot_is_taken_again`.
