# Which limits are unavoidable

## Problem

Eighteen cases were classed as limits that no design removes. An independent model reviewer tried to refute each argument. Five were
wrong, and the review found one new fault. Each fix has a test that failed before it. The other verdicts come from reading.
[guarantees.md](../docs/guarantees.md#exceptions) states what remains.

## Refuted and fixed

| Id | Argument | Refutation and fix |
|---|---|---|
| W67 | A spare lacks the coverage to show that its version is current, so a read waits 10 s for a repair. | The damaged member has that coverage, and now reports the version. The owner asks the spares for it. The 10 s counted from the spare's connection, so with a spare that had never left the read failed at once. |
| A7 | No client can detect that an existing etcd got its CRL without a restart. | One observation cannot, but two can. `revoke` records etcd's count of scrapes at each refusal, and completes once that has failed to rise. An operator who restarts before that observation restarts twice. |
| New | `revoke` said that the daemons refuse the key, and asked none. | A host that is cut off from etcd accepts it. The command now revokes a probe key last, and requires each running daemon to refuse that. This leaves one key in etcd for each check. |
| L59 | Only writes to silent hosts are invisible after a salvage. | An acknowledged write on a reachable member was invisible too, until its commit point arrived, and `delete --force` destroyed it. A tail record after the salvage's end now counts. |
| L72 | A host can use a rolled-back etcd until its freeze is written. | It can remember the pending freeze, and now does. |
| L52 | An MBR does not record its sector size. | The offset of a partition's signature shows it. |

Rejected for A7: a start time after the revocation, because the restart may precede the CRL. A change of `process_start_time_seconds`
was built first, but etcd derives it from the wall clock, so a step of that clock looked like a restart. The counter cannot fall without one.
It can hide one, if the new process is scraped more often than the old one was before the command is repeated; that costs another restart.

## Upheld

| Id | Attempt | Why it fails |
|---|---|---|
| L55, L65 | Drop a resent NBD write whose range and checksum match an unanswered one. | A new write can match too, and would be acknowledged and lost. |
| W74, L45 | Make the release provisional until the first write commits. | The client can exit just after that commit. An abort already undoes everything before it. |
| A killed keeper | Let the libvirt monitor cancel the migration. | It is one more process that can be killed, and plain QEMU has none. |
| Forced deletions, W86 | Refuse a deletion until three hosts have stored it. | A recovery without those three has the same ambiguity. Restoring the volume loses nothing. |
| The rest of W100 | Report a failure only after etcd has confirmed the revocation. | While etcd is silent the command would never return. "Unknown" is the true answer. |
| The rest of L59 | Refuse while a member is silent. | Destroyed hosts are silent for ever, and `--force` declares them so. [Fixed later](bugs/L59-deletion-destroys-unsalvaged-writes.md) on the member. |
| The rest of L52 | Refuse an MBR without a known signature. | That file is also a complete disk with 512-byte sectors. |
| L71 | None needed. | A formatted store is an unseen witness whether or not its label was written. |

## Trade-offs, not impossibilities

| Id | Design that removes it | Why it was not built |
|---|---|---|
| N47 | The server shows recent signatures of several hosts, or the client asks them. So no online authority is needed. | Commands would fail while hosts are down, when they are needed most. A client's list of hosts also ages, like its revocations. A revoked server can deceive such a client, but cannot act on the cluster. |
| P5 | Two-part epochs | [It weakens the detection of a rollback](command-tokens.md#what-was-kept-on-purpose), to remove a delay. |
| G41 | Cache the check for a restore for longer. | A restore could fit into that time. The cost is a failed command with a very slow etcd, and no wrong answer. |
| G86 | Keep the pending release on disk. | It is a wait after two faults, which one command ends. |
