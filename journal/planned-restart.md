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

## What remains

One trace with one volume: 16 to 20 ms from the last message to the new process's start, 7 ms to set up
TLS and etcd, 50 ms to open the store, and 25 ms for the takeover. With 48 volumes, the three etcd swaps
per volume add to that. Starting the new process before the old one stops would hide the first two parts,
but systemd's restart cannot overlap them.

With 48 volumes a restart took about 65 ms longer than a reload, so the destructors looked guilty. Calling
`_Exit()` in their place gave 214 to 973 ms against 228 to 240 ms, on a machine too busy to show a gain.
It was not kept.
