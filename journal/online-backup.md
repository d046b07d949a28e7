# Online backup

## Problem

`volume export` attached the volume and ran `qemu-img` on its socket, so a vhost-user disk could be backed up only
with its VM stopped. The store has no snapshots. The goal: one instant for all of a VM's disks, incremental, on
500 GiB with data in every chunk under 20,000 writes/s, with bounded memory.

## A follower outside the record

An incoming member already gets a stream and a fill. But a member counts toward commits, a takeover waits for it, and
adding it needs etcd. The exporter instead uses fill requests, which need no epoch, and polls a tap of committed
records on the owner's host. `known_versions` gives the incremental, so the cluster tracks nothing between exports.

## One pass with the tap open

The first plan was to repeat passes until few blocks remain, and open the tap for the last one. By arithmetic, not
built: uniform writes at 20,000/s touch 61% of 128,000 chunks in 6 s, so every pass lists most of the map, and the
passes do not converge at all while the copy rate is below the write rate. So every pass has the tap open, and the
first normally is the last. The price is that the output receives each write during the export, as an incoming
member does.

If the tap fails, the pass finishes without it. Every block is then at least as new as the last applied record, so
one sequence describes the image, and the next pass is an incremental from it. A table of ranges with their own
sequences would save copying some blocks twice, for more state.

## Merging without versions

A version for each block is 1 GB at 500 GiB. Records are applied in order, so a slice that is too new is harmless:
the stream catches up, and the export does not stop before it has. A slice that is too old omits the blocks of the
records between its coverage and the stream's position. That needs only the ranges of the last 524,288 records, 8 MiB.

## One instant for several volumes

| Option | Result |
|---|---|
| Hold the write completions of all disks while reading their commit points | The disks are on different threads, so it needs a barrier across them, and delays the guest. |
| Read the commit points twice until they are equal | Never ends under load. |
| Stamp each record with its commit time, and stop all taps at one time | Chosen. The stamp precedes the completion, so a dependent write has a later one. It costs one clock reading for each record, only during an export. |

Clocks of different hosts are not comparable, so the stop waits until the disks are on one host.

## Writing qcow2

`qemu-nbd --cache=unsafe` 7.2 was tried first, with 20,000 random 4 KiB writes to a 500 GiB overlay. The budget is
50 µs a write.

| Layout | CPU time per write | Allocated, for 78 MiB |
|---|---|---|
| 64 KiB clusters | 233 µs | 1,312 MiB |
| 4 KiB clusters | 1,318 µs | 155 MiB |
| 16 KiB clusters with subclusters | 627 µs | 309 MiB |

A raw file that `qemu-img` converts afterwards doubles the space and the I/O, and cannot tell a discarded block from an
unchanged one. So the exporter writes qcow2 itself: it only appends clusters, which makes every reference count 1. That
also lets the image carry its own identity in a header extension, and an autoclear bit shows whether QEMU has since
opened it for writing. Restores have [their own reader](bugs/L16-long-export-chain.md), and tests run `qemu-img check` on the images.

Overlays use subclusters because 4 KiB clusters end at 8 TiB, QEMU's limit for the L1 table.

## What stayed

The export through a socket remains for `--host` with one detached volume, because a hypervisor's certificate may not
send fill requests.

## Shortening a chain

An operator merged the oldest overlay with `qemu-img commit` and renamed the result. Later overlays refused it, correctly: its header still
named the older sequence and checksum. Accepting such a file by its content was rejected without code, because an overlay does not record its
base's checksum. `volume merge-export` instead writes the chain's content as a full export with the same `ExportPoint`. The checksum is a sum over
blocks, so it does not change, and no overlay is rewritten. Committing into the base would write only the overlay's bytes, but a crash would
then damage the only full copy.

`restore --overwrite` from another volume's export now warns. Refusing it would break the documented restore into a copy, repeated with `--overwrite`.
