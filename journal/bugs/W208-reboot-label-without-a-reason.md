# W208: a host lost "safe to reboot" without a reason

- **Found by** an independent model tester of the operator's tools, by reading.
- **Symptom:** a standby's host had a grant, the standby became the leader, and the label ended with no explanation. So did that of the leader's host when its standby failed.
- **Cause:** a new leader knows no other instance until a command names them, so it is right to withhold the label. But only a failed etcd member produced a message.
- **Fix:** the host's `host_in_maintenance` condition states the risk, and the command that checks again. It is no warning, because a grant for a daemon's restart has the same risk and is harmless.
- **Test:** `StatusExplainsWhyTheHostOfANewLeaderIsNotSafeToReboot`.
