# N45: conditions were out of date while planning was paused

- **Found** in the documentation, which admitted it.
- **Symptom:** for up to 15 s after many hosts had failed, `status` listed no volume at risk.
- **Cause:** a volume was assessed only when it was planned.
- **Fix:** during the pause the reconciler assesses each affected volume, and postpones only its steps.
- **Cost:** those volumes are assessed twice, and `status` waits for the assessment.
- **Test:** `OutdatedStatusTest.ConditionsStayCurrentWhilePlanningIsPaused`.
