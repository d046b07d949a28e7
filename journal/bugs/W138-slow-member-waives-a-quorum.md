# W138: a slow reply let a takeover serve with two of four witnesses

- **Found by** `test_forced_attach_on_the_same_host_keeps_the_guest_of_an_unproven_attachment`, which failed once on an overloaded machine.
- **Symptom:** after a recovery with two `--lost` hosts of four, a forced attach served at once. It must wait for one of them, or for `host remove`.
- **Cause,** from the logs and the code: the third member had not answered yet, so the takeover lacked replies. It reported the two failed members as awaited, and omitted the third.
  The placement service took that for a wait that only those two block, and abandoned them, which also waives their votes.
- **Fix:** a takeover reports no awaited member until each has answered or failed.
- **A wrong guess:** a race in the test's set-up, with a spare that was not yet a witness. The spare's log showed otherwise.
- **Cost:** beside a silent member, `status` names the awaited ones one heartbeat timeout later.
- **Test:** `NoMemberIsAwaitedWhileAnotherHasNeitherAnsweredNorFailed`.
