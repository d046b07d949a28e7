# G158, G159: a rollback or flatten that fitted was refused

An independent model tester **found** both in the [admission check](G102-G103-rollback-or-flatten-without-space.md), before a release had it. 0.5.0 finishes both cases.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| G158 | A guest had filled the stores. A rollback that would free 213 of 215 MiB was refused, because it also rewrote one block. | The check ignored what a rollback frees. | The command counts that too. If the first bound was refused, or the volume is already `importing`, the owner discards the changed blocks in a pass of their own. |
| G159 | With working stores in only two domains, where writes continue, every rollback and flatten was refused on empty stores. | The check required three domains. | It requires three hosts, in three domains or in all that have a working store. A restore onto an existing volume shares that rule. |

Counting alone is not enough: a rollback has 128 requests in flight, so writes that wait for space would keep it from the discards that free it.
Discarding first in every rollback would need no field in the request, but doubles the records of the common case.

**Open:** [G160 and G161](G160-G161-remaining-refusals-of-a-rollback.md). A host of 0.5.0 does not discard first.

**Tests:** `test_rollback_on_full_stores_frees_space_before_it_writes`, `test_rollback_and_flatten_need_no_domain_that_has_no_store`.
