# G255: `--lost` does not end a takeover's wait in a repeated recovery (open)

- **Found by** an independent model tester. Release 0.5.0 has it too. No data is lost.
- **Symptom:** etcd is lost, and the hosts of an attached volume are killed. A first recovery names them all `--lost`, and omits the volume. All but host1 return, and `metadata recover --lost host1` restores the volume. Its takeover then waits without a timeout. The reason, `host1 has lost its store: it cannot return`, is false and names no remedy. Without the first recovery, or after a clean detach, nothing waits.
- **Cause:** `decide_absent_host()` sets `is_lost_in_recovery` only if `has_loss` is true, and the second recovery finds an intact etcd. The host has a record without stores, so its member counts as lost, but `list_abandoned_members()` also needs that flag.
- **Why it is open:** setting the flag for a host with an omitted-volumes key would relax a takeover rule, and no time was left to check that in the model and the simulator. No fix was built.
- **Rejected:** the tester proposed to change only the text, so that `describe_takeover_remedy()` advises a start or `host remove` for every host that is down. The same advice would probably mislead where three members are lost: a removal does not end that wait. This is from reading.
- **Remedy:** start the host, or run `host remove` for it. The [manual](../../docs/recovery.md#hosts-that-do-not-answer) says so.
- **Test:** `RepeatedRecoveryEndsTheWaitForALostHost`, an expected failure, which also checks that `host remove` ends the wait. `FirstRecoveryEndsTheWaitForALostHost` is its control.
