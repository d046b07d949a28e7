# Keeping guests' connections across a restart

## Problem

A restart closed every connection. libvirt's NBD disks then fail, QEMU retries a vhost-user socket only
once a second, and the takeover waited 1.1 s for the old lease. The target is a stall under 200 ms.

## Who holds the descriptors

| Option | Result |
|---|---|
| Execute the new binary in the same process | Needs no supervisor, but `systemctl restart` and package upgrades would still close connections. |
| systemd's descriptor store, one entry per descriptor | Thousands of entries, and names to match them. |
| A helper process | A third daemon, which itself needs upgrades. |
| All descriptors queued in one socket pair, passed by either of the first two | One format and one receiver (`LISTEN_FDS`). Chosen. `dev restart` acts as systemd does, so the tests run that path. |

Checked with systemd 252 in an emulated guest under a verifying load: three restarts and a reload, one
restart before the previous start had finished. No request failed, and `stop` closed the connection.

## Quiesce or repeat

Waiting for the requests in flight needs a timeout, because a volume may be unavailable, and then loses
the connection when it matters most. Repeating them needs no wait: it is what a reconnecting client does.
For NBD the unanswered requests are put back in front of the unread input. For vhost-user the in-flight
region already lists them, and the configuration is saved as the messages that made it, so there is no
second format to keep compatible.

## Page tables

With a client of 8 MiB the stall was 0.12 to 0.15 s, which looked finished. With a real guest's footprint it
was not: the kernel frees the page tables inside `exit()` and `exec()`, 0.3 to 0.6 µs per accessed page.

| Guest memory accessed | Before | Released in slices while still serving |
|---|---|---|
| None | 125 and 195 ms | 121 and 136 ms |
| 8 GiB | 800 and 1,426 ms | 145 and 150 ms |

(Two runs each, load average 50 on 32 cores.) The slices run on the reactor. On another thread, a slice
could follow the unmapping of a guest that had just left, and zero whatever reused the addresses.

## Stores outside the stall

With 48 volumes the stall was 250 ms. A store with a full host's summaries (470 MiB of memory, cold caches)
made it 360 to 380 ms, because the kernel frees the memory before the next process starts.

| Option | Result |
|---|---|
| `_Exit()` in place of the destructors | 214 to 973 ms against 228 to 240 ms, on a busy machine. The kernel still frees the memory. |
| A `CLONE_VM` child that outlives the daemon and frees it | Not built: systemd waits for an empty control group. |
| Huge pages for the heap | Not built: it depends on the machine's settings. |
| Destroy the whole store on another thread | Not built: its timers, buffers and pending replies belong to the reactor. |
| **Close the stores while the owners serve: RocksDB and `malloc_trim()` on the map's thread, the rest on the reactor** | 1,790 MiB fall to 74 in 1.9 s. The reactor blocks for 25 to 72 ms, and once for 298 ms on oversubscribed cores. |

Each step by itself, with 48 volumes, two runs, on 14 cores of a busy machine:

| Step | `dev restart` | SIGHUP |
|---|---|---|
| Before | 240 to 271 ms | 157 to 212 ms |
| Stores close first, and services do not wait 50 ms for them | 179 to 187 ms | 131 ms |
| The descriptor table is sized before threads start | 141 to 165 ms | 130 ms |
| etcd requests are batched; measured with the full-size store | 120 to 142 ms | 100 to 102 ms |

The 65 ms by which a restart exceeded a reload had been blamed on destructors. It was the descriptor table:
`exec()` keeps its size, and in a new process with threads each doubling waits for an RCU grace period.

## What failed

- Dropping the 50 ms wait at every start failed `RestartedHostsNoticeARollbackFromTheirStores`. The takeover
  rewrote a rolled-back record before any store had compared it, and the new revision hid the rollback. The
  members still refused the owner, but nothing froze. Only a start that inherits connections now skips the
  wait: its predecessor was using etcd a moment ago. Stores that take longer than 50 ms still have that race.
- With three hosts, the owner then found its own store only at the next periodic sync, up to 250 ms later.
  It now syncs when a store opens.
- A host whose stores had closed would have answered a recovery of the metadata with an empty inventory.
- A copy of RocksDB's options, kept for another purpose, held the 2 GiB block cache past the close. The
  stall's benchmark has cold caches and missed it; the store's benchmark prints the memory, and a test checks it.

## What remains

With 48 volumes, before the batching: 15 ms to release the leases, 16 to 30 ms from there to the new process,
10 ms to set up TLS and etcd, 15 ms to count the boot, and 65 ms for the takeovers. Starting the new process
before the old one stops would hide the middle three, but systemd's restart cannot overlap them.
