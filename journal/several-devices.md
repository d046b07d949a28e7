# Several devices in a host

## Problem

A host had one store, opened before anything else. A bad device stopped the daemon, and with it the
guests, which need no local copy. An absent mount looked like a new device: the daemon formatted the
root file system and declared the real store lost.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Watermarks | One etcd value for all of a host's stores | A key for each: four times the writes, and new access rules |
| An empty directory | New, unless the mount point recorded for its path is absent | A marker file or a format command: `dev wipe` and 0.1.0 promise that an empty host returns by itself |
| When a store is lost | When all directories are in service, or a new store has its path and no directory waits for its mount | When it is not found: loss is final, so a late mount would be erased. Whenever a new store has its path: a late mount at another path brought the lost store back into service |
| Start-up | Stores join a running node, which waits 50 ms for them | Waiting for all: a full store opens in 2 to 6 s, and writing out a new one takes an hour |
| A corrupt map | Format once two other copies answer an RPC | Rebuilding it: cleaning and fills write no headers, so the log does not describe old data. Trusting watermarks: three corrupt stores would each count the other two. |
| Erasing | Format | Deleting replicas under a new id, as before, which reads the corrupt pages |

Mount points are recorded by path, not by store. With two mounts swapped and one absent, a record by
store forgets the absent path after one boot.

## What failed

- **Seeds 2208 and 5854.** A replica on a failed device was replaced on the same host. That host and
  another were then lost, three members were missing, and the seal waited forever. Every other quorum
  already counted hosts; now the seal and the durability checker do.
- The first mount rule refused any change of mount point, including a new disk mounted on a directory
  that had been on the root file system. The first test with a real mount found it.
- The corrupt store's probe used the placement service's inspection method, which hosts may not call,
  so it never found a copy. Widening that method failed the test of roles; hosts have their own.
- With three hosts, a device that could not be opened stopped writes for good: its member kept its host
  occupied. It now frees the host after the replacement delay.

## Loss by path was dropped

Seed 73840 exchanged two mounts, damaged one device, and failed a write of the other while it opened. The
damaged one was formatted at the intact store's old path, so that store was declared lost and later erased.
A store is now lost only when every directory is in service without it. The cost: while one directory of a
host cannot be opened, the replicas of another that was replaced wait for the replacement delay.

## A store that does not open

The store used to format itself when its checkpoint or log failed verification, and the map database was
deleted when RocksDB reported corruption. Neither asked for other copies. The boot check then found the new
id missing from the watermark and formatted it a second time. A fault common to all three hosts would have
erased every copy. Now the store fails with `kDataLoss` and changes nothing, and the node decides.

| Check | Verdict |
|---|---|
| The boot's erase check, over the store's replicas | Impossible: the replicas and the store id are in the checkpoint. The volume records in etcd supply the list instead. |
| Count every member whose store is not lost | Three damaged stores would count each other. |
| Require two members that answer, as for a corrupt store | Two damaged stores of three would wait for each other for ever. |
| Require one member that answers | Chosen. The format follows about 2 s after the boot. |

Volumes that were never attached are skipped, because they have no replica that could answer. The check
trusts etcd: a damaged store cannot notice that etcd has lost its volumes. A directory whose map has no
checkpoint is still formatted at once, since an interrupted format looks the same.

## Mounts after a loss of etcd

The mount points were only in etcd. A host that then booted without its mount formatted the directory
below it, and the recovery took volumes whose replicas were all hidden that way for deleted. Once mounted,
such a store was readmitted if its boot count happened to be higher, and otherwise erased.

| Option | Result |
|---|---|
| Format nothing while the metadata is frozen | An empty etcd is not frozen until someone notices, and a wiped host must still answer. |
| Record the mount points in a local file | Needs a directory outside every data directory, which no configuration has. |
| **Wait for a mount that `/etc/fstab` lists, and let the recovery wait for that host** | Needs no state, and also covers the first start. Misses mounts made otherwise. |
| **Never erase an unlisted store whose replicas all predate the generation** | Covers those too, at the cost of an operator's step. |

## Beside version 0.1.0

Its seal counts members instead of hosts, which only makes it wait longer. But it reads one store id per
host and takes the others for lost, so it drops the extra reply that covers an undetected rollback, and can
lose an acknowledged write. A host with several directories therefore creates no store while such a host
is registered. A host that joins with 0.1.0 afterwards is not refused.
