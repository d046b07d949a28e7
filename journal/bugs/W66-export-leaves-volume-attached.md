# W66: a failed `volume export --host` replaced its file and left the volume attached

**Found by** an independent model tester of the operator's tools. One of three hosts was down, and `volume detach` was then refused too.

**Cause.** An attach needs fewer members than a detach, and the export published its file before the detach. A failed export
or restore also did not report a failed detach.

**Fix.** `volume export --host` and `volume restore --overwrite` attach nothing unless three hosts are up. The export publishes
its file after the detach. Both report an attachment that they could not end.

**Cost.** A complete image is discarded if a host's failure during the export prevents the detach.

**Tests.** `test_transfer_attaches_nothing_without_a_quorum_for_the_detach`, `test_export_whose_detach_fails_keeps_the_previous_file`,
`test_failed_restore_reports_its_remaining_attachment`.
