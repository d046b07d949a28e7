# W195: a salvage called a healthy volume outdated

- **Found by** an independent model tester. Version 0.5.0 has it too.
- **Symptom:** a member returns to a detached volume during a salvage, which then reports every chunk as outdated and fails with `data_loss`.
- **Cause:** the survey inspects the members one after the other. A repair's owner commits in between, so a later report raises the end above what the earlier ones cover.
- **Fix:** a survey that finds a gap inspects its survivors again and keeps its end, so each report is from after that commit. It does not wait for the missing members again.
- **Rejected:** a repetition of the whole survey until nothing changes. It would repeat each silent host's timeout, and never end for a damaged snapshot of a volume in use.
- **Result:** with the tester's script on a shared machine, 4 of 1,805 dry runs were wrong before, and none of 4,259 after.
- **Test:** `WriteBetweenTwoInspectionsOutdatesNoChunk`.
