# G87: an expired swap blocked changes of members and limits

- **Found by** the simulator, seed 51082, which is its only test. No test checks the part about limits.
- **Symptom:** an owner refused every member change and `volume limit`, because the revision was not its own.
- **Cause:** a limit's swap had expired, and the owner had read the record without it. etcd applied it afterwards.
- **Fix:** a request that shows a later revision makes the owner swap, which fails and returns the current record.

**Closed** by [command tokens and client deadlines](../command-tokens.md).
