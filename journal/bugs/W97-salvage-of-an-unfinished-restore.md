# W97: the salvage of an unfinished restore was reported as complete

- **Found by** an independent model tester of the operator's tools. 0.4.0 has it too.
- **Symptom:** after a failed `restore --overwrite`, `volume salvage` exited with 0 and `is_complete: true`. The copy equaled neither the
  earlier content nor the image.
- **Cause:** the salvage ignored the record's `is_importing`.
- **Fix:** it still copies the content, but reports `is_importing`, `is_complete: false` and `data_loss`, and exits with 1.
- **Cost:** none. The copy can be attached, like that of any incomplete salvage.
- **Test:** `test_salvage_of_an_unfinished_restore_is_incomplete`.

## Messages from the same report

- A salvage that raced the deletion of a replica printed an empty error. `convert_to_status` had no message for four `IoError` values.
  The race was not reproduced. Test: `WireTest.DescribesEveryIoError`.
- Two hosts and etcd were lost seconds after a repair, while the replicas' record still listed the members lost earlier. The salvage
  read every byte correctly. But `status` advised `--accept-unproven`, which has no effect with members on three hosts missing.
  The advice now says so. Test: `test_status_names_the_limit_of_accept_unproven`.

The salvage after a repair is [fixed in 0.5.0](../loss-after-repair.md).
