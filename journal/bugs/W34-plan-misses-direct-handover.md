# W34: `host plan` omitted a volume that had just migrated

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** directly after an unprepared migration, the destination's plan had no move for the volume.
- **Cause:** the plan awaited only the switchovers of recorded successors.
- **Fix:** it also awaits the direct handovers that the catalog has noted.
- **Cost:** none.
- **Test:** `MaintenanceTest.PlanFollowsADirectHandoverThatIsNotRecordedYet`.
