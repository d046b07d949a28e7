# When a store may be formatted

## Problem

Three hosts that started without their `map/` erased all three logs. The same kind of fault had four more
forms: a member that was merely down counted as a copy; a damaged store passed its check vacuously when etcd
did not list its volumes; an unmounted ext4 under a `log` link was overwritten; and a directory that
`data_directory` omitted lost its store, which only an edit of etcd undid. Three components formatted stores,
each with a rule of its own.

## Decision

`StoreBoot` only classifies. `StoreSet::discard_store()` is the one path to a format, and `StoreReplacer` its
one caller. Proof needs the channels to peers, so a daemon with a lost store now runs instead of exiting.

| Question | Options | Choice |
|---|---|---|
| How does a store that does not open show that etcd knows its volumes? | A generation in etcd's watermark: a restored etcd restores it too, and an entry for a path describes another store after two mounts are exchanged. A superblock field: gone with the `log` and with a format. Asking every host whether it has passed its boot check: blocks whenever two hosts of a fleet are down. | A file beside the store with the revision of a watermark write, rewritten only when the store's replicas change. |
| What is that revision compared with? | etcd's current revision, which other writers raise after a restore, or the host's own watermark key, which only this host writes. | The key, as it was before this boot's first write. |
| How are a damaged or missing store's replicas found? | A watch of all records, which decodes 28,800 in one callback and keeps them. A per-host index in etcd, which stored clusters lack. Asking the placement service, whose cache lags without bound. | Pages of 128 records. The host's members are kept, and the scan is repeated only once they pass the check. |
| When does a missing store stop holding back tombstones? | On a command, or once no volume lists it. | The latter, from 10 s after the start. If it returns, it is formatted. |
| Is a store whose directory is found empty missing or lost? | Missing would make each disk replacement wait for the replacement delay, and a takeover after two of them for an operator. | Lost. If it does return, it is kept, and `host readmit-store` undoes the loss. |

These options were compared by reasoning; only the chosen ones were built.

## Wrong guesses

- A deletion marker's revision looked comparable with the volume's key. A recovery writes tombstones after
  the records, so a marker up to the generation key's revision must be exempt.
- Refusing an empty map in the loader is not enough. RocksDB has created `map/` by then, and `mv` puts the real
  map inside it. The directory is now checked before anything is created.
- Every format first waited for a watermark write. A simulator seed froze the metadata in between: the recovery
  waited for the damaged store's directory, and the directory for the recovery. That also showed that a format
  could follow its proof by any length of time. A proof now expires after 5 s.

## What remains

The revision follows a new replica by up to 10 s. A volume younger than that, whose stores are all damaged
while etcd is also restored to before its creation without anybody noticing, is not protected.
