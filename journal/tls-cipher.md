# AES-GCM from intel-ipsec-mb, behind OpenSSL

## Problem

An owner encrypts each write twice, on its one reactor thread. Debian 12's OpenSSL 3.0 does not use the
VAES instructions. In a profile at peak load it took 16% of that thread, and about 27% with 1 MiB writes.

## Options

| Option | 4 KiB records | Remark |
|---|---|---|
| OpenSSL 3.0 | 3.2 GB/s | |
| Kernel TLS | Not measured | The test kernel lacks it, and Debian 12's kernel has no VAES code either. |
| Threads for TLS and sockets | Not built | Adds a hop to each write, and polling threads to the CPU per write. Later built for a saturated reactor: [owner-throughput.md](owner-throughput.md). |
| A record layer of our own over intel-ipsec-mb | 11.0 GB/s | Would also save two copies, but key updates and alerts would be ours. |
| **An OpenSSL provider over intel-ipsec-mb** | The same cipher | The protocol stays OpenSSL's. |

The provider is tested against OpenSSL's own cipher for every record size, and interoperates with hosts
that lack it. Linking the library statically added 13 MB, so it is a shared library.

## Result

4 KiB writes at depth 128 on 8-core VMs, medians of 16 runs: 53,000/s before and 65,000/s after. That
comparison also includes the changes of [tail-latency.md](tail-latency.md), which alone gave 53,000 to 54,000.

## What remains in the owner's thread

At 70,000 writes/s before this change: receiving from the NBD socket 24% (the client sends each write as
two messages), remora's code 18%, TLS 18%, sending 16%, disk submission and interrupts 9%, copies 5%,
CRC32C 4%.

A record layer of our own later replaced the provider: [copies-and-tls-records.md](copies-and-tls-records.md).
