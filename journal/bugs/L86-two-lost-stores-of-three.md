# L86: on three hosts, two lost stores and a rollback of etcd bring back a fenced owner

- **Found by** the project's own review, as a limit; an independent model tester showed it on the real programs.
- **Symptom:** after a successful `attach --force`, the fenced guest has a write acknowledged.
- **Cause:** a cluster of three hosts waived two lost witnesses, on the argument that their takeover cannot have committed a write. But it can have fenced, and served reads.
  The survivor has no evidence that tells the two histories apart, so it can only wait or be wrong.
- **Fix:** a volume with a guest waits until an `attach` marks the lost members as `is_waived` in its record. `attach --force` for the guest's own host does that without
  ending the attachment, and `status` names it. The mark survives restarts and changes of the owner. A rollback cannot misuse it: a member that was lost before the mark has witnessed nothing since.
  A volume without a guest has nobody to bring back, and is still repaired by itself.
- **Cost:** after two lost disks of three, each attached volume needs one command, which two tests of damaged stores and blocks now run. Larger clusters are unchanged: there a lost quorum may have committed writes, so `attach` waives nothing.
- **Tests:** `FencedOwnerOnThreeHostsServesNothingAfterTwoStoresAreReplaced` with the mutation `guest_of_three_hosts_needs_waiver`, `ForcedAttachWaivesTwoLostStoresOfThreeAndKeepsTheGuest`,
  `DetachedVolumeOnThreeHostsRepairsTwoLostStoresByItself` and `test_command_from_status_resumes_a_guest_after_two_of_three_hosts_lose_their_disks`.

An owner that has read etcd without a pause could infer that nobody has fenced it. That was rejected: it would rest on how long a rollback takes, and idle owners do not read etcd.

## A fix that was reverted

Commit 3d6b13af deleted the exception, so that three hosts wait for `host remove` as larger clusters do. The bug's script and 3,000 seeds passed. But that remedy does not work on three hosts:

- The removal counts only while the host is down, and only in the memory of the current owner. A takeover with an uncommitted tail needs that host back.
- If it is the owner's host, the restarted owner waits again. That failed 5 of about 20,000 seeds. Removing the other lost host passed those five.
- With guests on both lost hosts, that is no remedy either. One of about 32,000 further seeds never converged.

## What could remove the command

Each fence passes through the placement leader. One that has held its lease without a gap since two members confirmed the attachment knows that there was none, and could waive
the lost members by itself. That would cover two lost disks beside a healthy etcd. It is not built: it needs the promised epoch in a member's report, and a count of the lease's gaps.
