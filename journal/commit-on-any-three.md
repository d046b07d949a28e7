# Commit on any three members, with a spare

## Problem

An acknowledged write must be on three durable copies, and a volume has exactly three full copies.
So every write waits for the slowest of them, and stops when one dies. With three copies required
and default timeouts, killing or pausing a member stalled writes for 16 s to over 40 s in Vitastor
3.0.8 and for 15 to 40 s in Ceph 16.2 (single runs on a 32-core VM).

## Options

| Option | Cost of a dead member | Why not |
|---|---|---|
| Detect the failure, then replace the member through etcd | The detector's timeout plus a swap | A timeout short enough for a database misfires; etcd joins the I/O path. |
| Acknowledge on two of three | None | Breaks the promise. |
| Always write to four members, commit on three | None | A third more disk and network traffic. In the floor probe on one shared disk it gained nothing: p99 849 to 2,788 µs against 815 to 2,827 µs. On four separate VMs it cut p99 from between 7.4 and 74 ms to under 7 ms. |
| Write to a fourth member only while one is late | One short delay | Chosen. |

The spare holds no base data, only the records that a full member missed. Coverage makes that a valid
copy: a fill can combine the spare's sequences with an older full replica.

## Decisions in the implementation

- Each record is one RPC with its own reply, not a cumulative acknowledgement. A spare and a member
  with a gap hold arbitrary subsets, which one bit per member and record expresses without special
  cases. Replies are batched by the stream anyway.
- The owner reaches its own replica through the same RPC. That costs one copy of the data and removes
  a second code path for appends, reads, fencing and failures.
- A member that overflows the retention limit skips to the commit point, not to the oldest retained
  record. The latter would give a member that is slightly too slow one coverage interval per record.
- The store applies a committed record at once, also while its own write is in flight. So the owner
  needs no overlay of recent writes for local reads when its disk is the slowest of four.
- Data writes wait before they get a sequence while fewer than three members have space. The stream
  is totally ordered, so a refused write would otherwise block the discard that could free the space.
