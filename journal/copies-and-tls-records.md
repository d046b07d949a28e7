# Fewer copies: buffers by reference, and a TLS record layer

Figures are from a shared 32-core VM, with three hosts on tmpfs, over vhost-user-blk.

## Problem

At one volume's peak, `memmove` took 25% of the volume's thread: it copied each block from the guest, into the local member's stream and into two
sockets' queues. OpenSSL then copied it twice more on each side. The sending workers spent 12% in `memmove` and about 7% in OpenSSL's bookkeeping,
against 15% in the cipher. An `SSL` object also serves one thread at a time, so a stream could not receive while a worker sent.

The roofline in user space is one copy from the guest, one pass of the cipher for each remote member on each side, and one copy into each log.

## Options

| Option | Result |
|---|---|
| Call the local member directly | A second path through the protocol. Not built. |
| **Attach buffers to a frame on an in-process stream** | Local appends and reads copy nothing between threads, and a fill arrives aligned for `O_DIRECT`. |
| Kernel TLS | Debian 12's kernel has no VAES code. |
| **OpenSSL's handshake, and our record layer** | The cipher reads the write's buffer, and writes that of the system call. It replaces the provider of [tls-cipher.md](tls-cipher.md). |
| Hold records until the previous frame is answered | Not built. A review measured 7% less CPU for it, against 30% for pacing the whole thread. |

The record layer is tested against OpenSSL's in both roles, with padding, tickets and key updates. It differs from RFC 8446 in closing a connection without sending an alert.

An independent model reviewer checked its nonces, key updates, limits and truncation, and found one fault: `Options = KTLS` in the system's
`openssl.cnf` would also have given the keys to the kernel. That option is now cleared. TSan found nothing, nor did 291,000 runs of the fuzzer.

## Each change

Each column includes those to its left. On 8 cores with polling, two alternating runs:

| | Before | By reference | Record layer |
|---|---|---|---|
| 4 KiB writes, thousands/s | 137, 238 | 173, 215 | 208, 194 |
| The same over NBD | 92, 155 | 115, 155 | 141, 114 |
| 4 KiB reads, thousands/s | 206, 242 | 255, 271 | 324, 242 |
| 1 MiB writes/s | 869, 1,060 | 1,020, 1,053 | 1,181, 1,084 |
| 1 MiB reads/s | 2,008, 2,862 | 3,001, 2,948 | 3,454, 2,387 |

Local reads use no TLS, so their last two columns show the noise: about 20%. To remove the distance between cores, I then ran a whole cluster and its
guest on one core. CPU time per request on all hosts, in µs, as the median and range of four runs:

| | Before | By reference | Record layer |
|---|---|---|---|
| 4 KiB writes | 25 (22 to 34) | 22 (21 to 23) | 26 (19 to 30) |
| 1 MiB writes | 4,110 (3,880 to 5,230) | 4,360 (4,110 to 5,160) | 3,830 (3,150 to 5,060) |
| 1 MiB reads | 489 (452 to 733) | 441 (419 to 481) | 427 (373 to 454) |

I had expected 15% from the record layer. The profile agrees, as `memmove` and OpenSSL are gone from the workers, but no end-to-end figure shows it beyond the noise.

## What remains

| Load | Limiting thread | Its time |
|---|---|---|
| 20,000 writes/s: 95 to 98 µs of CPU per request | None | A member: 22% `epoll_pwait2` and its sleep, 19% `send`, 13% the data file, 10% `recv`, 4% the cipher. These are costs per frame, so only larger batches lower them. |
| Peak 4 KiB writes | Each store's | 28% the copy into tmpfs, 11 to 15% sockets, about 12% the map and the tail, 6% the cipher |
| 1 MiB reads | The local store's | 75% the copy out of tmpfs, which a device does by DMA; 9% CRC32C |

500,000 writes/s allow a store 2 µs per write, and it takes about 4. Receiving and decrypting on a worker, which the record layer now permits, would remove about an eighth.

## The generator

It kept a history for each sector, and regenerated each sector under a lock. At 1,400 MiB/s of reads that took over 45% of its thread. A block's sectors now share
one history until a request or a read distinguishes them, and contents are compared outside the lock. All columns above use that generator.
