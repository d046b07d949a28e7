# A crash with guest memory mapped

## Problem

The daemon maps each vhost-user guest's memory. Linux frees an exiting process's page tables before it closes the descriptors and notifies
the parent, at about 0.1 s per accessed GiB. The next daemon needs the dead one's locks and listening sockets, so 48 guests of 8 GiB would wait 38 s.
The floor is the daemon's start, about 0.2 s.

## Options

| Option | Verdict |
|---|---|
| Release page tables continuously, above a bound | Each later access faults again, and each release interrupts every I/O thread for a TLB flush. A guest whose buffers are scattered pays on most requests. Not built. |
| Huge pages | 512 times fewer entries, but the guest's configuration decides. Now documented. |
| `process_vm_readv` or `pread` instead of a mapping | A system call for each segment, on the critical path. Not built. |
| Release in slices before the exit | Planned restarts did that, for up to 60 s. A crash gives no notice. Removed. |
| **A second process that shares the address space** | The daemon's exit then only drops a reference. It costs nothing while the daemon runs. QEMU's `-async-teardown` does the same. |

`remora-unmap` waits for the end of a close-on-exec pipe, so it also covers a reload. It holds no other descriptor. Its mappings keep the dead
daemon's io_uring instances open, but those have no registered files: a request in flight holds the data file, and so its lock, until it completes, as before.

## Result

One guest, of which the daemon had written 6 GiB. Four hosts on tmpfs, on 16 cores of a shared machine with a load average near 100.
Times in ms, from the start of `dev kill` or `dev restart`. The builds ran one after the other, and differ in other commits too.

| | Before | After |
|---|---|---|
| SIGKILL: until the exit | 597, 1,079, 642 | 76, 35, 21 |
| SIGKILL: until the next daemon completes a write | 798, 1,336, 879 | 296, 306, 270 |
| Planned restart: the whole command and a write | 806, 783 | 209, 259 |

The unit's `RestartSec=1` alone exceeded the goal of 1 s, and is now 200 ms. That was not timed under systemd, nor were 48 guests.

## Limit

The OOM killer ends every process that shares the address space, and the last to exit does the work.
