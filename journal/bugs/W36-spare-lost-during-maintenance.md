# W36: the loss of a spare during a maintenance was ignored

**Found by** an independent model tester of the operator's tools.

**Symptom.** A full member was off with a grant, so new writes had their third copy on the spare. The spare's disk was
replaced. Health stayed ok, and those writes kept two copies for the rest of the maintenance.

**Cause.** The condition excused the granted member, and the planner counted it as a copy. Both assumed that the spare
still held what it had missed.

**Fix.** A volume is degraded while a member in maintenance is behind and a spare, an incoming member or a migration's
destination is offline. Once that one must be replaced, so must the offline full member, with or without a grant.

**Cost.** A whole copy, even if the lost spare held nothing.

**Tests.** `AbsentMemberTest.LossOfTheSpareDuringAMaintenanceIsRepaired`, `SpareTest.OfflineSpareDegradesAVolumeInMaintenance`.
