# The dirty log after a disconnection

## Problem

A guest read 192 MiB during pre-copy, the source's daemon was killed, and the migration completed with
18,000 to 26,000 of 49,152 pages stale. `tests/qemu/test_dirty_log.py` reproduces it without timing, by
suspending the migration stream once half of a buffer has passed. Its three crash cases had a wrong
checksum on 0203682.

What QEMU's source says (7.2.22 and 11.2.50; only 7.2 was run):

- `vhost_user_async_close` clears `started`, so `vhost_log_put` frees the log unread. 7.2 ignores a failed
  `GET_VRING_BASE`; 11.2 fails the migration, but still loses the log if the backend reconnects.
- A failed ring start only disconnects the socket, and the guest runs. But `vm_state_notify` precedes the
  vCPUs, so an unanswered message keeps the guest stopped. 7.2 waits for nothing after it has sent the
  rings' addresses, unless `PROTOCOL_F_STATUS` is negotiated.
- All vhost-user devices share one log, which is read when the last one stops. Devices start in the
  reverse order, so the one that stopped last is the first that can block the destination.
- A reconnection starts the rings of a paused guest, and nothing stops them before it migrates.

## Options

| Option | Result |
|---|---|
| Log all memory at a reconnection | Needed, but covers only a daemon that returns in time. |
| The source confirms a clean stop in the release exchange | Not built. It refuses a correct guest whose source host died after the stop. It needs a second exchange after an early `volume migrate`, and durable state for a paused or saved guest. Holding the guest for the answer adds one round trip per disk, in sequence, to the pause. |
| Encode a clean stop in the reply to `GET_VRING_BASE` | `virtio_load` accepts only the used index for an idle ring. |
| Mark a clean stop in guest memory | Refuses every guest that an earlier version saved, and needs a test for a new ring. |
| Mark an unread log in guest memory | Chosen. No change to the replication protocol. |

## Wrong guesses

- "A cleared mark reaches the destination only through the log." Linux puts the used ring in the page
  of the available ring, which the guest dirties. So a crash between the clearing and the reply would
  deliver the cleared mark and lose the log. The reply's header now carries a descriptor that keeps the
  connection open; the marks are cleared after it, and the payload follows. A crash between those two
  system calls leaves the source's QEMU blocked. QEMU 8.0 and later write `SET_STATUS` before they read
  the log, so the hold lasts until that message.
- "Clear each mark when its ring stops." An unmarked ring may stop later, so all are cleared at the last.
- "Every logging ring gets the mark." That would refuse a guest that reconnected while paused. After a
  reconnection the mark waits for the guest's next request. If the page with that mark is then lost too,
  `SET_VRING_BASE` differs from the used index, unless a multiple of 65,536 requests completed.

## What remains

A guest that resets the device while disconnected arrives with new rings or none. New rings with a
request are refused at QEMU's first start. Empty ones look like a boot, and with none QEMU
asks the backend nothing. libvirt 9.0 has no hook between the end of the stream and `cont`, so the hook
leaves a process that kills a refused QEMU.
