# G104, K19, G149, K20: transfers that were refused too late, or wrongly

Independent model testers **found** G104 and G149. The project's documents admitted the others.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| G104 | A restore or stream that fitted no store beside the target's snapshots was copied. | A store without a replica needed space only for the new data. | Every store needs space for the whole resulting copy. |
| K19 | `salvage --to` filled the stores. | It passed no size of its data. | It passes one, like every import. |
| G149 | `max_overcommit` refused `salvage --to`. | The lost volume counted, and its hosts' capacity did not. | The limit does not apply to an administrator's salvage. Omitting only the lost volume would still refuse it after the loss of hosts. |
| K20 | A restore or import on the wrong machine failed only after verifying the whole chain. | The new volume, and so its socket, needed the size that the verification found. | The volume is created first, and every transfer checks its socket before it reads. |

A salvage knows only its 4 MiB chunks beforehand, and a chain of exports its 64 KiB clusters. Those bounds can be 1,024 and 16 times the data, and the exact size costs a pass over
the source. So the creation asks with the bound, and counts only if that is refused.

Hosts do not report which part of a copy its snapshots share, so the placement service first counts all of it as kept. If that is refused, the owner counts the blocks written since the
last snapshot, which a restore frees. At first the command listed them, which a hypervisor's certificate may not do.

A repeated incremental receive overwrites the blocks that its killed predecessor and the rollback have written. The stream's blocks are not known beforehand, so the record names the stream
that has written since the last snapshot. Another stream still needs space beside them.

Its test showed in 2 of 8 runs that an admitted receive could fail after its copy, because `snapshot create` refuses a nearly full store. A receive's snapshot is now exempt.

**Tests:** `test_incremental_that_fits_only_without_its_base_is_refused`, `test_salvage_to_a_volume_is_refused_only_if_its_data_does_not_fit`,
`test_hypervisor_restore_needs_no_space_for_the_content_that_it_discards`, `test_killed_incremental_that_fits_once_can_be_repeated`,
`test_restore_needs_no_space_for_the_content_that_it_discards`, `test_command_on_another_machine_fails_before_it_reads_the_export`.
