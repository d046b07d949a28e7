# A hung device affects only its store

## Problem

With two ext4 devices on one I/O thread, one that hung stopped every guest of the host. On a loop device over a
stopped nbdkit, with Linux 7.3, the thread's kernel stack showed two causes. Both end in jbd2's
`do_get_write_access`, inside `io_uring_enter`: a write updates the file's modification time, and a read, under
`relatime`, its access time. Either waits while the journal is writing the inode's block, despite `IOCB_NOWAIT`.
XFS did not block.

## Options

`O_NOATIME` settles reads. For writes, only the last option was built, and none was timed.

| Option | Why not |
|---|---|
| `IOSQE_ASYNC`, or a worker thread, for every write | Complete, but adds a thread's wake-up to every write. io_uring's workers are also shared by all rings of a thread. |
| `SQPOLL`, or a polling thread for each disk | Complete, but costs a core for each store that is in use |
| Use the ring only in a clock tick whose time the inode already has | Since Linux 6.13 any other file can advance that time within a tick |
| Let another thread continue the event loop | The blocked thread must run the completions of its other rings |
| Require `lazytime` | Not a default. The docs recommend it. |
| **Use the ring while blocking is improbable, and the disk's own threads otherwise** | |

A write uses the ring if all of these hold:

| Condition | Excludes |
|---|---|
| A write has completed in the last 10 ms | A device that stopped while the store was idle |
| No write has waited for 2 ms without any completion | One that stopped under load |
| No map is syncing on that file system | The journal writes that the daemon itself causes |
| The device has not paused for 20 ms in the last second | A slow device, each of whose pauses is another chance |

Above a few hundred writes a second, the cost is one reading of the clock for each submission and each set of
completions. A write after 10 ms without any pays for a wake-up. Raw devices and tmpfs never do. To time the first
option, return true for every write in `RingDisk::may_block_reactor()`.

## Wrong guesses

- I built only the first two conditions, and estimated the remaining risk from ext4's commit interval of 5 s. A test
  that pauses the device 20 times then blocked in two of three runs: each sync of RocksDB commits the journal too.
- The reported cause was the modification time. One of the first two stacks showed the access time.
- The test of a slow format was meant to find a blocked event loop. It found a takeover that waited for the damaged
  store, which stayed missing until its directory had a new one. A directory that is being formatted holds no store, so
  that is now a state of its own.
- A frozen map was already isolated, but `status` called its store healthy.

## What remains

Without `lazytime`, the thread still blocks if the device stops during a journal write that the daemon does not know
of (the periodic one, a thin file's growth, another process's sync), and a write follows within the durations above.
Of 150 stops for 100 ms under 500 writes/s, 2 blocked the thread before this change, none after it, and none with
`lazytime`. That sample is too small for a rate; my estimate is one stop in a thousand. A read can also block if ext4
must first read an evicted part of the file's extent tree.

Linux cannot end a process with a thread that waits for a device. A reload is therefore refused while a store is
unresponsive, but nothing can refuse `systemctl restart`.
