# W96: a failed forced attach undid later commands

- **Found by** an independent model tester of the core. Version 0.4.0 has it too.
- **Symptom:** the network delayed a host's claim by seconds, and its `volume attach --force` failed. `host fence` of that host and
  `attach --force` on the owner succeeded. Then the claim arrived, and fenced the owner.
- **Cause:** a claim is conditional on the record's revision, which neither command changed. W46 was the same mistake with host policies.
- **Fix:** a forced attach on the owner rewrites the record. It costs one etcd write, so it fails at its deadline while etcd refuses writes.
- **Limit:** after only a fence, a detach of a detached volume, or an attach without `--force`, the claim still takes effect. A fence does not know the claim's volume,
  and would have to rewrite every record. A plain attach is how programs ask for a socket, which must work while etcd refuses writes.
- **Test:** `test_later_command_invalidates_the_condition_of_a_delayed_claim`, an expected failure for the fence. It checks the revision:
  dropping the claim's packets for a time did not reproduce the bug.

**Closed** by [command tokens and client deadlines](../command-tokens.md).
