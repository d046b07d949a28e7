# W204: a short `--max-downtime` was ignored

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** with `--max-downtime 5`, a host that stayed down got no `host_down` and no repair until the replacement delay had passed.
- **Cause:** `HostView::is_overdue()` took the longer of the two, so that the default of one hour would not shorten a longer delay.
- **Fix:** a grant's value applies as it is. The default is the longer of one hour and the delay, chosen at the request.
- **Cost:** a grant that 0.5.0 has recorded with its default allows one hour, as documented, also if the delay is longer.
- **Test:** `MaxDowntimeAppliesBelowTheReplacementDelayButItsDefaultDoesNot`.

## G243: `--end` then suspended the queued repairs

An independent model tester ended the maintenance after its downtime had expired, and 6 of 12 volumes stayed degraded. Each poll recomputed the absence, now with the replacement delay.
A host or store now stays absent until it returns or gets a grant (`EndAfterTheMaxDowntimeSuspendsNoRepair`).
