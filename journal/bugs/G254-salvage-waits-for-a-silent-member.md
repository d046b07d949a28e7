# G254: a salvage waited 200 s for a silent member

- **Found by** an independent model tester. It is a regression of the fix of G250.
- **Symptom:** a member's daemon was stopped during the copy. The command failed after 200 s instead of 6 s.
- **Cause:** a silent connection has the same code and outcome as a cancelled slice, so each of the 40 attempts waited for its timeout.
- **Fix:** a slice is repeated only if its member then answers an inspection.
- **Test:** `RepeatsNoSliceOfASilentMember`.
