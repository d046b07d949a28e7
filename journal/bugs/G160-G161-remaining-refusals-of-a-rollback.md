# G160, G161: two rollbacks that fit are still refused

An independent model tester **found** both in the [admission check](G102-G103-rollback-or-flatten-without-space.md). 0.5.0 finishes both cases. They are **open**; the refusal changes nothing.

| Id | Symptom | Cause | Why it stays |
|---|---|---|---|
| G160 | Another volume has filled the stores. A rollback that only replaces one block fails with `resource_exhausted`. | The resulting copy is compared with the limit for copies, not with the replica's allowance. | Hosts do not report allowances. Admitting every rollback without growth can strand one whose own guest has exceeded its allowance, which is G102. |
| G161 | A command of 0.5.0 cannot roll back one block of a volume that takes half of a store. By the code, the same holds for a flatten. | It does not count the blocks when the first bound is refused. | Admitting it unchecked brings back G102 and G103. A current command succeeds. |

**Expected failures:** `test_rollback_that_only_replaces_blocks_runs_beside_a_volume_that_fills_the_stores`, `test_previous_command_rolls_back_a_volume_of_half_a_store`.
