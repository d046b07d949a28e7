# Erasing a store

After `volume delete` and a drain, a store reported 0 B used, and `grep` still found a tenant's plaintext in `log`.

| Option | Why not |
|---|---|
| The daemon zeroes each freed segment | It doubles the device's writes, for a need that arises once in a device's life. |
| An RPC, like `discard-store` | A device is disposed of after it has left the configuration, or its host the cluster. |
| Offline, with proof from etcd that no record lists the store | It needs a cluster and a role, and absence from etcd proves nothing after a partial recovery. |
| **Offline, with proof from the store itself** | Chosen. `store erase` opens it as the daemon does, requires zero replicas, and keeps its lock while it overwrites. |

Erasing a store without replicas equals replacing its device with an empty one, which the cluster already tolerates. A host that was
down while its replicas moved still has them, and needs `--force`.

Three details would have defeated it. A thin store deallocates free segments when it opens, which hides old data from the overwrite, so
the check opens it as preallocated. Opening it as root would leave map files that the daemon cannot use after a refusal, so the command
changes to the directory's owner. And the superblock, which is the only evidence that a device is a store, is zeroed last, so that an
interrupted run can be repeated. That repetition may need `--force`. A marker file was rejected: it would outlive a later format, and
then skip the check for a store in use.

Blocks that a thin store has already returned, and an SSD's remapped pages, stay out of reach. The docs therefore recommend LUKS.
