# L86: on three hosts, two lost stores and a rollback of etcd bring back a fenced owner (open)

- **Found by** the project's own review, as a limit; an independent model tester showed it on the real programs.
- **Symptom:** after a successful `attach --force`, the fenced guest has a write acknowledged.
- **Cause:** a cluster of three hosts waives two lost witnesses, on the argument that their takeover cannot have committed a write. But it can have fenced, and served reads.
  The survivor has no evidence that tells the two histories apart, so it can only wait or be wrong.
- **Test:** `FencedOwnerOnThreeHostsServesNothingAfterTwoStoresAreReplaced`, an expected failure.

## A fix that was reverted

Commit 3d6b13af deleted the exception, so that three hosts wait for `host remove` as larger clusters do. The bug's script and 3,000 seeds passed. But that remedy does not work on three hosts:

- The removal counts only while the host is down, and only in the memory of the current owner. A takeover with an uncommitted tail needs that host back.
- If it is the owner's host, the restarted owner waits again. That failed 5 of about 20,000 seeds. Removing the other lost host passed those five.
- With guests on both lost hosts, that is no remedy either. One of about 32,000 further seeds never converged. There a volume of the surviving host also stayed in its takeover, for a reason that was not found.

So two lost disks, which the promises cover, could stop a volume until a salvage. L86 needs those, a forced takeover and an unnoticed rollback, and loses no acknowledged write.

## What to try next

Keep the deletion, and make the operator's waiver durable: a mark on the lost members in the volume's record, which a command such as `attach --force` sets while all hosts are up.
