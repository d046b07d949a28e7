# W77: `cluster install` replaced a working key with a revoked one

**Found by** an independent model tester of the operator's tools. An export from before a renewal was installed with exit code 0,
and every later command failed.

**Cause.** The installation checked issuers, but not the target's `revoked-keys`.

**Fix.** `cluster install` and `join` refuse such a key before they change a file, also with `--force`. A directory that has
not received the revocation cannot know of it.

**Test.** `test_revoked_key_is_not_installed`.
