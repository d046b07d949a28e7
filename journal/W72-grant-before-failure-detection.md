# W72: a grant counts a copy that has just missed acknowledged writes

**Found by** an independent model tester of the operator's tools, as a lead. **Open.**

**Symptom.** Just after one copy's partition from the owner, or its device's hang, another copy's host gets a grant. The missed
writes are on the spare, so none is lost, but the reboot would leave one current full copy. A repeated command refuses a few seconds later.

**Cause.** The owner reports a member as complete until a request to it times out, which takes 3 s for a heartbeat.

**Options,** none of which was built:

- Report a member with an overdue append as incomplete. The planner reads the same field, and would react to every slow append.
- Delay every grant by the timeout. A fault during the delay has the same result.
- Let the owner confirm a new heartbeat round for the grant. That needs a new request, and looks best.

**Test.** The expected failure `test_copy_that_lacks_acknowledged_writes_blocks_a_grant`.
