# W15: "safe to reboot", although the reboot stalled a guest

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** after a grant, the owner lost its link to the spare. `status` stayed ok while `host maintenance` refused.
- **Cause:** the condition counted the members that the leader reaches, and the grant those that the owner can write to.
- **Fix:** both use `accepts_writes()`. The condition still tolerates 2 s without an owner's report, which every
  migration causes.
- **Cost:** none.
- **Test:** `OutdatedStatusTest.GrantIsUnsafeWhileTheOwnerCannotReachTheSpare`.
