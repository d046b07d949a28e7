# G37: `host patch` waited without end for a VM that its plan missed

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** a VM that started on a host while the hook migrated the others blocked the grant forever.
- **Cause:** the cycle migrated once, from the plan of the batch.
- **Fix:** while it waits for a drain or a grant, it lists the host's volumes after 2 s and then every 10 s, and plans and
  migrates those that it finds. Requesting the maintenance before the plan would not be enough: a prepared migration and
  an abort can still arrive.
- **Cost:** one listing of a waiting host every 10 s. A hook that returns before its migrations have finished is called again.
- **Test:** `test_vm_that_starts_after_the_plan_is_migrated`.
