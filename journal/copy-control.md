# Control copies in windows of 5 ms, and by the network's delay

This is the controller of 0.5.0. [copy-control-by-cause.md](copy-control-by-cause.md) describes what replaced its rules.
The figures before [On the rig](#on-the-rig) are from queueing models, unless stated.

## Problem

The [first controller](copy-rate.md) acted every 25 ms, kept repairs at `copy_rate_min` on an overloaded device (P10), and saw no link
that only other hosts' guests use. On the rig it copied 104 MiB/s. Reading the code gave three candidates:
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

A store slows down if its slices' transit times exceed their minimum by 0.5 ms. The first version waited for three such round trips.
It passed its model, and **failed on real daemons**: on a shared machine with busy cores, an idle copy ran at 302 and 65 MiB/s, against 841 and
813 at a fixed rate. A slice passes four threads of normal priority, and at a low rate a round trip is one slice, so three delayed ones in a row
are common. Each decrease then made the next one likelier. The model had only rare stalls; it now has a case with busy cores.

Cells are the utilization of a modelled link of 3,000 MiB/s, and the p99 of its queue. An increase is that of the rate's logarithm per second.

| Congested after | Increase; decrease | One store | 160 stores | Busy cores |
|---|---|---|---|---|
| Three rounds, starting at the maximum rate | | 85% at a round trip of 3 ms | 100%; 213 ms | |
| Three rounds or 20 ms, with slow start and pauses | 4; 0.85 | 82%; 0.66 ms | 85%; 4.2 ms | |
| The same | 8; 0.93 | 91%; 0.77 ms | 92%; 5.6 ms | 3% |
| Eight slices in a row and 15 ms | 8; 0.93 | 98%; 2.1 ms | 99%; 9.5 ms | 84% |
| Eight slices and 10 ms | 3; 0.88 | 96%; 1.2 ms | 97%; 6.5 ms | 5% |
| Eight slices and 15 ms | 3; 0.85 | 95%; 1.7 ms | 96%; 6.8 ms | 69% |
| **The same, and the slices of one stall still raise the rate** | 3; 0.85 | 95%; 1.8 ms | 96%; 7.2 ms | 74% |

So robustness costs a millisecond of queue, on links whose guests neither end sees. The kernel's RTT estimate would exclude the threads' waits.
It was not built: it also includes delayed acknowledgements, and only the sender has it.

The guaranteed rates are the only ones that add up: 16 MiB/s for each repair, so 21 Gbit/s for 40 hosts that receive four each, against 86 before.

## On the rig

Full-size `bench.real` on an idle 32-core VM, at the commit "journal: measure log shedding on a loaded link". Single runs; times in ms.

| Row | Copy rate | MiB/s | Write p99 before; across the drain; after | p50 across it |
|---|---|---|---|---|
| `real` | Controller | 82 | 2.2; 3.0; 1.8 | 0.54 |
| `real` | Fixed | 99 | 2.2; 2.7; 3.0 | 0.51 |
| `real` | Fixed | 384 | 1.8; 2.9; 1.9 | 0.57 |
| `none` | Controller | 74 | 0.74; 2.1; 1.2 | 0.47 |
| `dense+cold` | Controller | 70 | 1.3; 2.2; 1.2 | 0.50 |

I had assumed that the copies cause the rise across the drain. **They do not: it is the same at 82 and at 384 MiB/s.** A separate trace showed that the slow writes wait for
the volume's thread, which also sends the fourth log and the remote reads. So the controller gave up four fifths of the rate for nothing, and was slower than the first one in `none`.

A log of its signals showed why. Without copies, a store's append p99 was 0.17 to 0.38 ms, and the commit p99 0.4 to 0.67. The append signal held most stores at 64 to 90 MiB/s,
since a quarter of its reference is less than one slice takes. The next step is to let a store's requests always take 0.2 ms more, while commits keep the factor of 1.25.
Local runs of that variant were too noisy to judge, so it is not applied. It [gained nothing](send-offload.md#the-copy-rate) later. A higher `copy_rate_min` has a similar effect. The target of 1 GiB/s is missed. A slice of aged data is 32 device
reads on the thread that also serves appends, so that rate needs either a thread for copies' reads or defragmented data.

A device that guests load to 80% has only the model's figures above.
