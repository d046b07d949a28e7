# A takeover beside dead members, rollbacks and a restored etcd

## The faults

- On seven hosts, "migrate, wipe two members, force an attach, wait for three copies" ended in 5 of 19 runs with a
  takeover that waited for ever. A member of the previous round was dead but listed, and used up one of the two hosts
  that a seal can do without.
- After a drain and the restore of an older etcd snapshot, the drained hosts created their deleted replicas again,
  empty and complete.
- A seal distrusted one restarted reply at most, so two rolled-back members lost writes without an error.

## Options for a dead member

| Option | Verdict |
|---|---|
| Remove it sooner | A removal waits for three complete copies, which takes a whole repair. |
| Let the seal ignore members whose store is known to be lost | Unsafe: such a member may have been one of a write's three hosts. It also does not cover a host that stays silent. |
| **Exclude it in the record, with the commit point** | Chosen. Later commits never counted it, and the record bounds the earlier ones. |

The cost: an excluded member that returns counts only after another swap, so not during an outage of etcd.
`volume show` reports three copies only when every absent member is excluded. Its first version looked only at hosts
that were known to be down, and reported three in 11 of 12 runs just after a kill; a silent member now counts too.

## Options for a deleted replica

| Option | Verdict |
|---|---|
| One revision for each store | Detects the restore at boot. It does not stop a running host, or an etcd whose revision was raised. It is kept as a second check. |
| **A durable marker for each deleted replica** | Chosen. Replica ids are never reused, so a record that lists a marked one is outdated, and freezes the metadata. |

## Unconfirmed replies

Each counts as a missing host while another member can still answer. After a power loss with one host down, every
takeover then waits for that host. The placement service gives up a single host after the replacement delay, and
more on `host remove`. Waiting without a limit was rejected, because it turns one dead host into an outage.

## What the checks found

- `model/membership.pml`: with one member excluded from three, a seal passed without any trusted reply, so nothing
  could show that etcd was outdated. The limit is now the smaller of three and the counted hosts.
- The simulator: a rebuilt record listed a replica that its last owner had removed, and the takeover waited for it.
