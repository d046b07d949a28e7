# N7: guests wait after a recovery fails past its seal

- **Found by** a review of the documented limits.
- **Symptom:** one host failed between the survey and the seal, and every guest waited until the command was repeated.
- **Cause:** the seal required all hosts of the survey.
- **Fix:** after the seal's 10 s timeout, failed hosts count as `--lost` if fewer than three hosts are then unsurveyed,
  no volume is unproven or omitted, and `--accept-unproven` was not given. `unsurveyed_hosts` names them.
  The command also ignores SIGHUP and SIGPIPE. After the seal it ignores the first SIGINT or SIGTERM, and waits two
  minutes for etcd, formerly 10 s.
- **Tests:** `RecoveryFinishesWithoutAHostThatFailsDuringTheSeal`, `RecoveryOutlastsAnOutageOfEtcdAfterItsSeal`,
  `test_recovery_outlasts_its_terminal`.
- **Remains:** a command that gets SIGKILL, loses a needed host, or loses etcd for longer must be repeated: a seal cannot be
  undone, and no daemon has the operator's declarations or backup. `GuestResumesAfterARecoveryIsKilledPastItsSeal` is an expected failure.

In 0.5.0 the placement service [resumes the recovery](../resuming-a-recovery.md).
