# P4: an abandoned preparation put etcd into the next pause

**Found by** an independent model tester of the pause.

**Cause.** A cached record that named another destination was not used.

**Fix.** It is tried first. The source refuses the request if it is outdated, and only then is etcd read.

**Tests.** `test_migration_after_an_abandoned_preparation_needs_no_etcd`.
