# Descriptors from clients

One tenant could stop an I/O thread through an [eventfd](bugs/A15-blocking-eventfd.md) or a [socket](bugs/A16-lingering-socket.md), or
[fill the address space](bugs/A17-memory-tables-exhaust-address-space.md). The daemon had checked each descriptor's type, but the client
shares its state, and even a close can block.

## The audit

The daemon and the keeper share this code.

| Descriptor | What a client could do | Rule |
|---|---|---|
| Call eventfd | Fill it, and clear `O_NONBLOCK` | Signalled by an AIO completion |
| Kick eventfd | Empty it before the read; keep it readable with `EFD_SEMAPHORE` | `RWF_NOWAIT`; edge-triggered |
| Memory, log and in-flight files | Serve them by FUSE; make the last close free a large file; replace them in a loop | Refused on FUSE, by calls that never reach a FUSE server; released on another thread; a budget |
| Backend channel | Pass any file | A Unix socket |
| Any other, also on NBD | Make its close block | Received, and closed on another thread |
| The connection and the listener | Queue such descriptors in them | Closed on another thread; `SO_OOBINLINE` |
| A connection's descriptor log | Make a compaction drop the last reference | The process keeps its own until after the compaction |
| The hold of a migration | Take the daemon's socket out of it, and race the daemon's peek | After a hold, a timer interrupts the daemon's receive call |

The closer is a property of `FileDescriptor`, so refusals and error paths need no code of their own. Each attachment's closes run in order
on one thread of a pool. One that blocks fills only that queue, and the attachment's listeners then stop accepting.

A signal ends a linger, so a timer signals the closing thread each millisecond. Without it, a client could keep a thread for each attachment
that it ever had, and the `exec()` of a reload would close the queued descriptors itself.

## Signalling an eventfd

| Option | Result |
|---|---|
| `pwritev2()` with `RWF_NOWAIT`, or an io_uring write | An eventfd supports the flag only for reads. io_uring then consults `O_NONBLOCK`. |
| Poll before the write | Another system call, and a race. |
| Write on another thread | A wake-up for each interrupt. |
| An io_uring with the eventfd registered | One ring for each queue, created inside a migration's pause. |
| AIO with `IOCB_FLAG_RESFD` (chosen) | An interrupt takes 0.90 µs of CPU instead of 0.36 µs, in a loop of the system calls alone. One in 256 needs a second call, which discards the completions. |

Only the last was built.

## Recognizing a FUSE file

The check must not call the file's server, and the file may be from another mount namespace, as under libvirt.

| Option | Result |
|---|---|
| `fstatfs()` | Waits for the server. |
| Require a block device or seals | The first version. An independent model reviewer found that it refused btrfs, ZFS, NFS and overlayfs, so an upgrade disconnected guests whose memory was there. It accepted `fuseblk`. |
| Find the mount or the device in `/proc/self/mountinfo` | Mount ids differ between namespaces, and a file on btrfs or overlayfs can report a device that no mount has. |
| Find the device in `/sys/fs/fuse/connections` | Needs that mount, which a container lacks. |
| Refuse a file that supports polling (chosen) | FUSE implements `poll`, and the file systems that store data in the kernel do not. `EPOLL_CTL_DEL` fails with `EPERM` for those, and never calls `poll`. |

`test_guest_memory_files.py` tests overlayfs, and a FUSE file whose server is paused. A guest on overlayfs and one on btrfs also kept their
connections in a manual upgrade from 0.5.0. ZFS and NFS were not tested.

## What remains

- Guest memory in a file on a disk is accepted, because that is libvirt's default for shared memory. Its page faults delay the I/O thread.
- A FUSE server that never answers a flush holds its attachment's closing thread, and so delays the daemon's exit or reload. Linux cannot drop a
  received descriptor without that flush.
- A client that can mount both FUSE and overlayfs can pass an overlayfs file whose upper layer it serves. That file is accepted. This is from reading, and was not tested.
- A FUSE mount of the administrator is refused too.
- A client that passes its own end of the connection stays connected after its exit, within the limit of four connections.
