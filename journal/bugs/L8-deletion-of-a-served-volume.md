# L8: `volume delete` destroyed a volume that was being served

**Found by** independent model testers of the backup tools, the protocol and recorded histories: with `--force` during a
restart, an unprepared migration or a partition, and without it after a failed fence.

**Cause.** The check took absence for proof three times: a report without the volume, members that only the placement
service could not reach, and a record whose guest a claim had replaced before the seal.

**Fix.** The check no longer asks who the owner is, since a direct successor can be any host. It counts the members that
could still accept a guest's write, and refuses at three hosts. A member is ruled out only if its host says that the
store is gone, if it has promised the epoch of a takeover that is blocked, or if the operator has removed its host or
salvaged the volume. The record keeps the displaced guests' hosts until an epoch serves.

**Rejected.** The seal of any takeover as evidence: an owner in a planned restart has sealed its members too. A refused
connection as evidence of a dead daemon: a firewall gives the same answer.

**Cost.** Three silent hosts look like a partition, so deleting their attached volume now needs a salvage or `host
remove` first. The leader remembers a salvage only in memory; after a change of leader the error names both remedies.

**Not in force.** No owner sets `has_promised_epoch`, so a blocked takeover rules out no member. The check is stricter for that,
as the manual describes it. Setting the field would need a check that the takeover's epoch is the record's, and was not tried.

Simulator seed 731002802 reported such a refusal as a leaked replica. A recovery had revived a deleted volume, two of whose hosts
were lost, and the simulated operator only repeated `volume delete --force`. It now replaces those hosts, as for a blocked
takeover, and detaches the volume: `RevivedVolumeIsDeletedAfterTwoHostsAreLost`.

**Tests.** `test_deletion_guard.py`.
