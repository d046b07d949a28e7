# Testing with a real guest

## The guest

`apt-get install --download-only` with an empty status file resolves the dependencies without root,
`dpkg-deb --extract` unpacks them, and `mke2fs -d` makes the image: 19 s, and a boot of 5 s under
software emulation. No maintainer script runs, so busybox is the init system. QEMU's guest agent
carries the commands, since it works alike under QEMU and libvirt and its process ids survive a
migration.

## /dev/kvm is not enough

On the test machine `/dev/kvm` opened and created a VM, but Debian's kernel printed nothing in 25 s.
The module was `kvm_pvm`, on a CPU without SVM. The tests therefore also require `vmx` or `svm`. All
figures below are from software emulation; the KVM path has not been run.

## A corruption that was QEMU's

After the very first migration over NBD, `cat` died of a signal in the guest. The control was the same
load on a local file, with 15 migrations in each of three runs:

| Guest memory | Result |
|---|---|
| 512 MiB | 2 of 3 guests crashed at the second migration, with a NULL dereference or list corruption |
| 512 MiB + 128 KiB | 3 of 3 passed |

`cpu_physical_memory_sync_dirty_bitmap()` has a fast path for sizes that are multiples of 256 KiB,
which does not reset the emulator's TLB, so later stores are not marked dirty. QEMU fixed it in 9.0
(03bfc2188f). The odd size selects the slow path. libvirt rounds memory to whole MiB, so its tests
pass the size as QEMU arguments.

## What the load verifies

A checksum in each block accepts an older version of that block, which is exactly what a lost write
leaves. So each block holds its offset and the round's number, and a test checks that the previous
round's data fails. For PostgreSQL, the old guest keeps committing during the forced takeover, and its
pgbench log is the record of what was acknowledged.

## Measuring the pause

The first metric was the time from QMP's `STOP` to `RESUME`. In the demo it gave 63 to 104 ms over NBD
and mostly 10 to 21 ms over vhost-user-blk. It is wrong for storage: it ends before the first write,
which is what commits an NBD handover, and QEMU starts vhost rings after `RESUME`. The kept metric runs
from the last write on the source to the first on the destination.

Most of that pause, at least 40 ms on any disk, is spent outside storage, and it varies by tens of
milliseconds on a busy machine. With 15 migrations remora appeared 2 to 6 ms faster than the file. With
30 it was +6.4 ms (95%: -3.1 to +20.9) over NBD and -0.5 ms (-10.4 to +17.7) over vhost-user-blk.
Neither resolves a 10 ms target, so the tool prints the interval, and
[docs/qemu.md](../docs/qemu.md) uses 100.
