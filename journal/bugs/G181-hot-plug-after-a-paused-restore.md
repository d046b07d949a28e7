# G181: hot-plug was refused for a domain that was restored paused

- **Found by** an independent model tester of clients and connectors.
- **Symptom:** `remora domain add-volume` failed after 10 s with "domain vm is migrating".
- **Cause:** libvirt leaves such a domain in `paused (migrating)`, which counted as an incoming migration.
- **Fix:** only a domain with a job counts as one. The volumes' records show a migration that has lost its job.
- **Test:** `test_domain_that_was_restored_paused_gains_a_volume`.
