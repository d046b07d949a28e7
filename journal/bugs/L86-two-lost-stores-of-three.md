# L86: on three hosts, two lost stores and a rollback of etcd brought back a fenced owner

- **Found by** the project's own review, as a limit; an independent model tester showed it on the real programs.
- **Symptom:** after a successful `attach --force`, the fenced guest had a write acknowledged.
- **Cause:** a cluster of three hosts waived two lost witnesses, on the argument that their takeover could not have committed a write. But it could have fenced, and served reads.
- **Fix:** the exception is deleted. Lost stores that make a quorum are awaited in every cluster, until the operator removes one of their hosts.
- **Options:** the survivor has no evidence that tells the two histories apart, so it can only wait or be wrong. Letting a takeover on three hosts need all three would remove the case, and stop every takeover with one host down.
- **Cost:** three hosts no longer repair the simultaneous loss of two stores by themselves. The simulated operator now removes a host there, as it does in larger clusters.
- **A regression that 3,000 seeds missed:** 5 of about 20,000 never converged. The operator had removed the owner's own host. A takeover with an uncommitted tail needs that host back,
  and its restarted owner has forgotten the removal. The remedy is to remove the other host, and the manual and the simulated operator now say so. `status` still names both.
- **Test:** `FencedOwnerOnThreeHostsServesNothingAfterTwoStoresAreReplaced`.
