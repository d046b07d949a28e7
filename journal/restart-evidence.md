# Evidence that a restarted replica is intact

## Problem

A takeover cannot tell a restarted member from one whose disk was rolled back by less than the watermark's 10 s. With two
restarted members and one absent, it waited, and gave up after the replacement delay. If both had been rolled back, that lost
acknowledged writes ([N2](bugs/N2-abandoned-member.md)). The timeout existed because every restart raised this doubt: an upgrade
beside a host in maintenance ([G14](bugs/G14-takeover-waits-for-maintenance.md)), or a crash of all daemons beside a dead spare
([G15](bugs/G15-power-loss-with-a-dead-spare.md)).

## Decision

No timeout ends the wait. Instead, most restarts now leave a proof.

| Restart | Proof | Takeover beside one absent member |
|---|---|---|
| Clean shutdown or reboot | A final watermark in etcd | At once |
| Crash of the daemon | A watermark in a mapped file, written before each reply | At once; it took the replacement delay, 600 s |
| Power loss, kernel crash | None | Waits for the host, or for `host remove` |

A proof covers one restart. A replica that was rolled back, and then restarted cleanly, must stay suspect. So etcd keeps the
boot since which the store is continuous, and the replica's label a boot in which it was confirmed.
`model/restart.pml` checks seven rules in 2.0 million states; each removal causes a violation.

`host remove` also drains a running host. If that host later lost power, takeovers abandoned it although nobody had declared it lost.
The policy now records whether the host was down when the command ran.

## Options

| Option | Result |
|---|---|
| Only delete the timeout | G14 returns, and a crash of all daemons needs an operator. |
| A clean-shutdown flag on the disk | An image of an earlier clean shutdown has it too. |
| List the confirmed replicas in the final watermark | Needs a round through the I/O threads at the stop, and does not extend to crashes. |
| The owner records its commit point when it stops | Helps only if the owner stops cleanly, and not when it is the absent host. |
| Write the watermark more often | A write is acknowledged in under 1 ms, so any interval leaves the doubt. |
| POSIX shared memory instead of a file in `socket_directory` | Cannot be restored by accident, but each killed dev cluster would leak an object. |
| Trust a planned restart from 0.4.1 | It does not say which replicas were confirmed, so an upgrade during N2's wait would lose the writes. |
| Let two spares witness each other's use, for power losses | A commit would then need four hosts. |

## Wrong guesses

- An intact replica is not as good as a confirmed one. Hosts that were all off during a restore of etcd are intact, and agree
  with the outdated record. So replies without a confirmed one still count as one missing member, unless the
  volume has five witnesses.
- A declaration of loss first lasted as long as the removal. An independent model tester let the host return and acknowledge
  writes, and then got a stale read, in 2 of 2 runs. A boot or an answered poll now ends the declaration.
- The stop first awaited the final watermark before it released the leases. With a slow etcd that delayed the release by
  its timeout, and two scenarios failed. Both now share one wait of 500 ms.
- The upgrade from 0.4.1 seemed safe, because owners exclude a host that is down. If it has failed seconds earlier, they have not: both
  cases of `test_upgrade_works_just_after_a_member_has_failed` stalled. `remora-activate` now waits for the exclusion, and refuses
  while an owner is down. It never refuses once another machine has switched, since a half-activated cluster serves nothing.
- A replica that its host created only after a restart, or after a metadata recovery, was never intact, although its store was.
  A new volume that then lost two hosts waited for an operator, in 9 of 15,000 seeds. A store that has been continuous since the member
  was chosen now proves the new replica. No seed lost data.

## A crash during the start

A boot writes its count to the device, to etcd and to the shared memory, and the model took that for one step. A crash in between lost the proof
([G219](bugs/G219-crash-before-a-recorded-boot.md)). With separate steps, the model has eleven rules and 10.4 million states, and asserts that crashes alone leave a store intact.

| Option | Result |
|---|---|
| Write the shared watermark before etcd's | Closes only the interval after the write to etcd. It is part of the chosen design. |
| Accept a boot that only the shared watermark names | Not built. After a restore of etcd, that boot may be one without a proof. |
| Accept any later boot, and erase the shared watermark at an unproven one | Not built. 0.5.0 leaves outdated elements, and so does a temporary change of `socket_directory`. They would prove a rolled-back store. |
| A separate proof with both boot counts and the intact boot, from the start until the first reply | Chosen. It names its boots exactly, and a later boot in etcd voids it. |

## Limits

- A power loss of two members beside a dead third needs an operator. Three intact answers equal those after two rollbacks.
- A host that stops after etcd or before its store has opened, and then reboots, leaves no proof.
- If etcd and two disks all return to the same clean shutdown, nothing that is running shows it.
- `socket_directory` must not be restored from a copy without a reboot. The package puts it on tmpfs.
