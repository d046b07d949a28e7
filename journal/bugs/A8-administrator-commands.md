# A8: `host fence` and `host patch` ran with lower roles

- **Found by:** an independent model tester of the access rules.
- **Symptom:** A host fenced itself, and a `read-only` client's `host patch` ran the hook before it was
  denied.
- **Cause:** The client composes both from calls that lower roles may make.
- **Fix:** The client checks the role of its certificate first. The placement service still authorizes each
  call.
- **Cost:** A cluster manager needs the administrator role for `host fence`, as documented.
- **Test:** `test_fence_and_patch_need_the_administrator_role`.
