# L160: a salvage read a member with lost writes before its host had reported them

- **Found by** an independent model tester. Release 0.5.0 has it too.
- **Symptom:** in the state of L159, a salvage that started within about 0.5 s of that host's return succeeded with wrong blocks.
- **Cause:** the survey knew of lost writes only from the host's last report to the placement service.
- **Fix:** it applies the members' own rule, `has_lost_writes()`, to each inspection, and lists such a member as missing.
- **Cost:** an inspection lacks the stored `commit_epoch`. A member that has learnt a commit point of a new epoch, but has neither its record nor a tail of it (see W85), is therefore listed as missing too. A heartbeat ends that, as does a restart of a listed member. It was not reproduced.
- **Snapshot reads** (from reading): a member serves a snapshot only if it lists its sequence, and a member with lost writes stores no later record. So it can answer wrongly only if a lost snapshot had the same sequence. A listing of the blocks that changed after a snapshot has no such guard until the member's first heartbeat.
- **Test:** `OmitsAMemberWithLostWritesThatItsHostHasNotReported`.
