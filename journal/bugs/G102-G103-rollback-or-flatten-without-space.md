# G102, G103: a rollback or flatten that did not fit was started

- **Found by** an independent model tester.
- **Symptom:** the rollback left its volume `importing`, and its snapshot undeletable. The flatten filled the stores, and stopped the guest.
- **Cause:** neither checked space, and neither can be cancelled.
- **Fix:** both pass the rule of [restores](G104-K19-G149-K20-late-refusals.md) before the record changes. The placement service first tries a bound, the size of the copies that the
  operation reads. If that is refused, the command lists the blocks on the hosts, and asks again with their number.
- **Cost:** near the limit, the command must reach the hosts, and the event log has a refused attempt before the one that counts.
- **Tests:** `test_rollback_is_refused_only_if_its_blocks_do_not_fit`, `test_flatten_is_refused_only_if_its_blocks_do_not_fit`.

## Rejected options

| Option | Defect |
|---|---|
| Only the bound | It refuses the rollback of one block on a volume that takes half of its store. |
| Always count in the command | Every rollback would list twice, and need connections to the hosts. |
| Count on the owner | It needs a new request to hosts, and an owner for a detached clone. |

## Later

Operations [reserve their space](../space-admission.md), a deep clone flattens itself only if that fits, and a rollback's owner counts its blocks.
The tests are `test_running_flatten_keeps_its_space_from_other_work` and `test_deep_clone_starts_no_flatten_that_does_not_fit`.

**Open:** in an overcommitted cluster, a growing guest can take the space of a running flatten, which cannot be cancelled.
`test_running_flatten_keeps_its_space_from_a_growing_guest` is an expected failure.
