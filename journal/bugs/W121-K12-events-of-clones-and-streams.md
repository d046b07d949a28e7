# W121, K12: events omitted a clone's parent, and misnamed commands

- **Found by** an independent model tester.
- **Symptom:** `volume clone` had no parent or limits in its event. `snapshot send` and `salvage --snapshot` appeared as `volume export`.
- **Cause:** events omitted every nested message, and the three commands share one method.
- **Fix:** events include a snapshot's name and I/O limits, but still no VM, whose UUID is a secret. The request names its command.
- **Test:** `test_events_name_the_command_that_reads_a_snapshot_and_the_parent_of_a_clone`.
