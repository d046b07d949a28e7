# A snapshot's members store a digest of its dependents

## Problem

Only etcd knew a snapshot's clones, and a host destroyed a replica on etcd's word. A rollback of etcd (L76), a recovery that did not know a clone's
hosts (L77) and an outdated placement instance (L78) each deleted a live clone's parent. A golden image can have thousands of clones, and every
swap, heartbeat, label and inventory repeats its record, so the record must not grow with them.

## Options

| Option | Result |
|---|---|
| The clones' ids in the parent's record | Not built. 5,000 clones add 40 KB to each copy of the record, and creating them writes 100 MB to etcd. A list also cannot tell a missing clone from one whose deletion the parent has missed, so it needs the same operator's decision. |
| A flag, and a new version for each clone | Not built. It exposes a rollback, but after a recovery nothing says whether all clones were found. |
| Hosts store the list of hosts | Not built. It helps only L77, and not for a host that joined while the parent's hosts were down. |
| A count that each clone's transaction changes | Not built. Concurrent clones would conflict on the parent's record, the owner that ends a flatten would have to swap another volume's record, and 0.5.0's clones and owners would be miscounted. |
| **The XOR of the ids, computed from the catalog** | Built. |

The digest is a function of etcd's state, so one idempotent update serves a creation, a deletion, a flatten and the upgrade, and concurrent
commands share it. The update waits until the catalog's watch has reached the parent's revision: a new leader's cache could otherwise drop a clone.
It covers all ancestors, not only the parent, because a flatten of 0.5.0 could break the chain (L74).

## The price: a digest cannot name what is missing

After a recovery, the stored digest and the found clones may differ because a clone is on unknown hosts, or because the digest lagged. The recovery
resolves two cases: the difference is the id of one volume that it knows, or etcd still has the last digest, and so every clone in it. Otherwise it keeps the
difference in `missing_dependents_digest`. Later updates carry it, and deletions are refused until a recovery finds the clones or the operator names the
volume in `--accept-unproven`. That option counts only for a difference that an earlier recovery has recorded, so accepting lost writes never gives up clones too.

## Tombstones

The first plan let a member refuse every tombstone while its record had a digest. A member that was down during the last clone's deletion
would then freeze a healthy cluster, and a parent whose hosts are lost could never be deleted. So a tombstone names the generation and `snapshots_version`
that were checked, and only a later stored record refuses it.

Refusing is not enough: the recovery that follows would obey etcd's tombstones and deletion key, or the markers of substitute hosts. It drops a
tombstone that a replica refuses, and ignores a deletion if the proven record has a digest and three of its members have no deletion marker.

## The election

Released programs cannot be taught a minimum version. They campaign only for a key that is absent, malformed or has their own address. So their key
now holds an empty `Leader` without a lease, and the election uses a new key. A later release can exclude this one in the same way.

Both keys are written in one transaction, so hosts of 0.5.0 check a command's token against the old key as before. That key no longer expires, and
`ClaimEndsWithTheLeaseOfItsLeader` requires that a token ends with the lease. The token's own key therefore has the leader's lease now.

## What remains

- A clone of 0.5.0 is protected once a new leader has reached three of its parent's hosts, and those run the new version.
- On an empty etcd, an outdated instance can lead until a current one runs. The members refuse its deletions.
- If a clone's deletion has failed and a recovery undoes it, its parent may have been deleted meanwhile.
