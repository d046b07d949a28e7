# W101, W102: a command succeeded on an owner's outdated record

- **Found by** an independent model auditor, with a proxy that delayed one request to etcd.
- **Symptom:** a repeated resize succeeded while the guest kept its old size. An abort succeeded while the preparation stayed recorded.
- **Cause:** the owner took one read without its swap for proof that the swap had failed, and etcd applied it afterwards.
- **Fix:** [command tokens](../command-tokens.md).
- **Tests:** `LateSwapTest`, `test_late_swap.py`.
