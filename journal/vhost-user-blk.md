# The vhost-user-blk frontend

## Problem

QEMU's NBD client keeps 16 requests in flight, and libvirt 9.0 cannot make it reconnect. A vhost-user
backend has neither limit, but it shares memory with an untrusted guest, inside a daemon that serves
every guest of the host from one thread.

## Library or own code

QEMU's libvhost-user blocks on the control socket, answers `GET_VRING_BASE` without waiting for
requests, and is not packaged as a library. DPDK's brings its own threads and runtime. The 20 messages
that QEMU 7.2 sends to a block device are handled here instead.

## What QEMU 7.2's source changed

| Assumption | Source | Consequence |
|---|---|---|
| A ring runs from `SET_VRING_KICK`. | `vhost_dev_start()` sends the dirty log after the rings and before `SET_VRING_ENABLE`. | Nothing is written to a ring until it is enabled. |
| `SET_VRING_BASE` says where to continue. | After a disconnect it is the used index, which ignores requests in flight. | It is ignored: the base is the used index plus the marked requests. |
| A configuration change always arrives. | It is dropped while the rings are stopped, and a reconnection reads no size. | It is sent again at each start, if the client has not read the current size. |
| A ring start means that the VM runs. | After a reconnection, a paused VM's rings start too. | A start on a new connection never aborts a migration. |

## In-flight record

The specification's layout has a counter and a linked list per descriptor. Neither is needed: requests
in flight have no order, and the last batch is still in the used ring. One byte per descriptor and one
index remain. Completing in order would need no record at all, but a read would then wait behind a
replicated write.

## Truncated memory

| Option | Result |
|---|---|
| Require `F_SEAL_SHRINK` | Refuses file-backed memory, and a hugetlbfs hole can still raise SIGBUS. |
| `pread()` or `process_vm_readv()` | A system call per ring access. |
| `siglongjmp()` out of the handler | Skips destructors, and needs a jump buffer around each access. |
| Map zero pages over the region in the handler, and set a flag | No cost per access. Chosen. The flag is checked after each copy, or the zeros would be written to the volume. |

## When a resumed source gets the volume back

The first rule was "unless the destination has written", as for `abort-migration`. A real guest with two
disks broke it: the destination had written to one, and a stale source took the other from the running
VM. One volume cannot know about its guest's other disks, so the automatic abort is now also refused
while a guest that ran on the destination is connected, even a paused one.

## Measurements

At a load average of about 30, the first run in a guest gave 13,400 writes/s at peak, against 3,800 over
NBD. The same frontend gave 64,000 to `remora-vhost-load` on the host, so software emulation is the limit
in the guest. Polling and interrupt batching were not measured separately.
Current figures are in docs/vhost-user-blk.md.
