# Control copies in windows of 5 ms, and by the network's delay

**Unless stated, every figure here is from a queueing model. The design has not been measured on the rig.**

## Problem

The [first controller](copy-rate.md) acted every 25 ms, kept repairs at `copy_rate_min` on an overloaded device (P10), and saw no link
that only other hosts' guests use. On the rig it copied 104 MiB/s. That is still not profiled. Reading the code gave three candidates:
it took the minimum of two noisy factors in each window; it tolerated 0.3 ms for reads, less than a flash program takes; and the
background queue admitted one slice at a time.

## Guests' latency

Appends, reads and commits each have a rate, and the lowest applies. One request in 100 may exceed 1.25 times the p99 without copies.
Repairs, and copies up to `copy_rate_min`, get 1.4 times or 1 ms. An eighth of `copy_rate_min` is guaranteed, and a quarter for repairs.

`CopyQueueingTest` shares one FIFO resource between Poisson guests and copies, for 20 s with one seed. The constants were chosen on these
cases. Cells are the p99 over that before, and MiB/s. A stall lasts 3 ms, and is independent of the copies.

| Variant | 3,000 MiB/s, 5% loaded | With 2 stalls/s | With 30 stalls/s | 80% loaded | 200 MiB/s, 80% | 200 MiB/s, 50% | 500 requests/s |
|---|---|---|---|---|---|---|---|
| First controller | 2.30; 1,964 | 5.54; 1,949 | 1.41; 952 | 1.56; 263 | 6.73; 35 | 1.99; 60 | 1.42; 107 |
| **This one** | 1.29; 2,184 | 1.33; 2,130 | 1.38; 1,646 | 1.23; 182 | 1.34; 12 | 1.55; 11 | 1.40; 86 |
| No backoff after 8 late requests | 1.39; 2,036 | 1.47; 2,008 | 1.39; 1,542 | 1.29; 177 | 1.42; 12 | 1.54; 12 | 1.40; 86 |
| No credit for stalls without copies | 1.29; 2,184 | 1.33; 2,130 | 1.01; 17 | 1.23; 182 | 1.33; 12 | 1.55; 11 | 1.40; 86 |
| No bound on one decrease | 1.25; 1,940 | 1.25; 1,325 | 1.22; 886 | 1.16; 148 | 1.49; 14 | 1.53; 11 | 1.39; 79 |
| A store queue of 8 ms, not 2 | 1.29; 2,184 | 1.35; 2,106 | 1.42; 1,355 | 1.23; 182 | 1.34; 12 | 1.55; 11 | 1.40; 86 |

A wrong guess: when four older tests ran at the maximum rate, I blamed a contaminated reference and lengthened the pauses. They copied as
repairs, which now tolerate 1 ms, so they now copy for locality.

## The network's delay

A store slows down if slices' transit times exceed their minimum by 0.5 ms for three round trips. Utilization of a modelled link of
3,000 MiB/s, and the p99 of its queue:

| Variant | One store | 160 stores |
|---|---|---|
| Start at the maximum; no time limit for three rounds | 85% at a round trip of 3 ms | 100%; 213 ms |
| Slow start, pauses and a limit of 20 ms; decrease to 0.85 | 82%; 0.66 ms | 85%; 4.2 ms |
| **The same with a decrease to 0.93, and twice the increase** | 91%; 0.77 ms | 92%; 5.6 ms |

## CPU per GiB

Before these changes, real daemons copied an aged 512 MiB on tmpfs at 867 to 1,550 MiB/s, for 3.3 to 4.0 CPU seconds per GiB (three runs, 16 shared
cores). The sources' store threads took 0.8 to 1.0 s, their bulk and TLS threads 0.9 to 1.5, the target's store thread 0.5 to 0.7, and its bulk thread
0.5 to 0.6. Context switches and memory copies led the profile, ahead of AES.
