# G160, G161: two rollbacks that fit were refused

An independent model tester **found** both in the [admission check](G102-G103-rollback-or-flatten-without-space.md). 0.5.0 finishes both cases.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| G160 | Another volume had filled the stores. A rollback that only replaced one block failed with `resource_exhausted`. | The resulting copy was compared with the limit for copies, not with the replica's allowance. | It is admitted if it adds no block, and its owner reports three members within their allowances. |
| G161 | A command of 0.5.0 could not roll back one block of a volume that took half of a store. | Only the current command counted the blocks when the first bound was refused. | The owner counts them. |

[space-admission.md](../space-admission.md) has the design.

**Open:** a command of 0.5.0 still cannot start a flatten whose bound does not fit, and an owner of 0.5.0 cannot count.
`test_previous_command_flattens_a_clone_that_inherits_few_blocks` and `test_previous_owner_rolls_back_a_volume_of_half_a_store` are expected failures.

**Tests:** `test_rollback_that_only_replaces_blocks_runs_beside_a_volume_that_fills_the_stores`, `test_previous_command_rolls_back_a_volume_of_half_a_store`.
