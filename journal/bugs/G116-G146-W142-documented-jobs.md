# G116, G146, W142: the documented backup jobs

**Found by** independent model testers. The tests run the jobs from the documents.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| G116 | After one failed upload, every later run exceeded `max_overcommit`. | The job deleted the snapshots of failed runs only after a successful one. | It deletes them, and partial uploads, before it creates its own. A refused deletion does not end it. |
| G146 | The restore of a chain exceeded `max_overcommit`. | It kept every received snapshot. | It deletes each base after its incremental, and so reserves no more than the source did. |
| W142 | The retention job exited with 0 after a failed `merge-export`. | A pipeline hid the status. | Assignments replace it. `pipefail` would fail the first run's `ls`, and needs bash. |

**Tests:** `test_documented_scripts_need_space_for_only_two_snapshots`, `test_documented_job_keeps_seven_exports_and_reports_a_failed_merge`.
