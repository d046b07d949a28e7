# W103 to W106: hosts were "safe to reboot" that were not

**Found by** independent model testers of the protocol and of the operator's tools.

| Id | Symptom | Fix | Test |
|---|---|---|---|
| W103 | After three grants, a detached volume could not be attached. | Grants and `maintenance_unsafe` call the witnesses' `is_record_proven()` for the hosts that stay up. That includes attached volumes, which may be detached before the reboot. | `GrantLeavesEnoughWitnessesForATakeover` |
| W104 | A grant counted a member that its owner could not include again without etcd. | An excluded or unannounced member does not count, for `--end --wait` either. The owner's confirmation needs its quorum without the requested host. | `ExcludedMemberDoesNotCount` |
| W105 | A drained host with etcd was labelled safe while its grant was refused. | A host with a known service of the control plane gets the label only with a grant. | `DrainedHostWithAServiceIsSafeToRebootOnlyWithAGrant` |
| W106 | A grant ignored a guest that read a snapshot. | The catalog indexes attached snapshots by host. One blocks the grant and the label. | `AttachedSnapshotBlocksTheGrant` |

The simulated owners had never announced their new members, which nothing had read until now. They do.

**Cost.** A third grant among one volume's five witnesses waits. A patch cycle waits for `snapshot detach`.

Standby placement instances are covered in [W123](W123-status-page.md).

## W171 and W172

An independent model tester of the runbook found two more.

| Id | Symptom | Fix | Test |
|---|---|---|---|
| W171 | `snapshot attach` succeeded on a host with a grant, and the reboot ended its reader. | It passes the same check as `volume attach`, and blocks a grant while it runs. | `HostWithAGrantRefusesASnapshotsReader` |
| W172 | A grant with `--allow-attached` skips the control plane's probes, but made etcd's only host safe to reboot. The label also outlasted the failure of another etcd member. | `status` applies the grant's rule to the current probes of etcd's members, and to the last one of the placement instances. | `GrantWithoutProbesDoesNotMakeANeededServiceSafeToReboot`, `FailureOfAnotherEtcdMemberMakesAGrantUnsafe` |
