# Idle hosts: no real-time priority, and polling for guests that wait

## Problem

Sleeping at real-time priority suits a busy host ([shared-cores.md](shared-cores.md)), but cost an idle one twice.

- A guest that waits for each request lost half of its rate, because each of four wake-ups is on its path.
- The kernel places a real-time thread without regard to ordinary ones. An unpinned generator then stayed on the core of the volume's thread, and got a
  tenth of it. On 16 cores of a shared machine, 20,000 writes/s had a p99 of 9 and 40 ms in two of three runs. With the generator pinned elsewhere it was
  0.77 to 0.94, and without real-time priority 0.59 to 1.7. Earlier measurements had always pinned it. This machine's kernel packs threads onto few cores, so others may differ.

Always polling costs four cores for one database, which needs neither: its requests arrive independently of their completions.

## Options

| Option | Why or why not |
|---|---|
| Poll whenever the host is idle, as 0.4.1 did | Doubles the CPU time of open loops. |
| Compare the request rates of alternating windows | The reverted pacing did. It was slow to react, and its trials cost a fifth at depth 8. |
| Poll at real-time priority | Starves the kernel threads that are bound to the core. |
| Let each member decide | To a member, a closed loop looks like any other frequent traffic. |
| **Detect the loop on the owner, and tell the members** | One empty frame for each 64 requests |

A closed loop replaces each completed request, so the peaks of the number in flight stay near their maximum. With Poisson arrivals their mean is about half of it.
The detector needs no clock. In its test it accepts over 90% of the windows at depths 1 to 32, and under 0.1% of those of Poisson arrivals. A guest with
evenly spaced requests, or one that overloads the host, also looks closed. That costs only idle cores.

A host is idle while 60 to 70% of its daemon's cores are, by `/proc/stat`. After a sudden load, the threads regain their priority within half a second.
The thresholds are untuned: loads between 10 and 40% were not measured.

## Results

RESULTS
