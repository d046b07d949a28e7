# W26: `host fence` fenced a live host of the previous release

**Found by** an independent model tester of operations.

**Cause.** A host that answers in another wire format is listed as down.

**Fix.** The host's status says that it answered, and the command refuses it without `--force`.

**Tests.** `switch_one_host_late` in `test_upgrade.py`.
