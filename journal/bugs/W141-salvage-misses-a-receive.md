# W141: `salvage` called a half-received volume complete

- **Found by** an independent model tester.
- **Symptom:** a receive started and was killed between the salvage's read of the record and its survey. The report had `is_complete: true` for a mixture of two snapshots.
- **Cause:** the survey saw the receive's writes, and the record did not have `is_importing` yet. A resize in that interval was missed likewise.
- **Fix:** the salvage reads the record again after its survey, and repeats the survey if the epoch, the size or `is_importing` has changed. The existing check after the copy finds later writes.
- **Cost:** the event log has two `volume salvage` events for one command.
- **Test:** `test_salvage_reports_a_receive_that_starts_before_its_survey`.
