# Wire format 3, and no code for older daemons

**Problem.** 0.4.0 and 0.4.1 shared wire format 2 and exchanged no release number. Each field that a fix added was silently ignored by
an older peer, so each fix needed a fallback, and the fallback kept the bug. Ten of the 34 rows of known issues named 0.4.0. The
libvirt hook had a second decision procedure for it, and a patch cycle asked three times for each host which version was leading.

| Option | Cost |
|---|---|
| Keep format 2 | Every new safety rule needs a fallback that is wrong until the last host is upgraded. |
| Negotiate features, and enable each once all hosts have it | Keeps rolling upgrades, but also both versions of each rule, in the model and the simulator too. Not built. |
| Raise the format | All daemons switch together, so guests stall once, from the first activation until the last. |

The [staged upgrade](staged-upgrade.md) already kept guests connected across such a switch, so the format was raised.

## What stayed

- Every reader of stored data. `tests/stored_clusters` now has a cluster, a metadata backup and exports of 0.4.1.
- The hook's `record` operation. A review listed it for deletion, but it serves running domains and not older daemons. A background
  process of the previous hook cannot reach the new cluster, and `record` is what replaces it.
- `PatchState::hosts_without_cycle_id`, which a state file of 0.4.1 may contain. Nothing adds to it.

## Tests

The `upgrade` stage builds one release instead of two. A live upgrade from 0.4.0 or earlier is therefore untested, and the manual sends
it through 0.4.1. The stored clusters still cover the data of every release. The upgrade cases of L55 and L65 were expected failures from
0.4.0, and pass from 0.4.1.

**Limit.** If a domain stops on a host that is not yet activated, after the placement service is, its release retries with format 2
and never succeeds. The volume stays attached. The mark of a pending release names neither the domain nor the attachment, so the new
version has no proof with which to finish it.
