# A18: a client's block status requests delayed other volumes

**Found by** an independent model tester of guests, in one run: 512 concurrent `BLOCK_STATUS` requests on the snapshot of a trimmed volume
delayed another volume's write by 1.2 s.

**Cause.** Each such request took about 0.7 ms of the I/O thread. No I/O limit counts them, and a connection could have 512 in flight.

**Fix.** Each counts as 4 MiB of the connection's 32 MiB and the volume's 64 MiB. In three alternating runs on an overloaded machine, the other
volume's slowest write took 53, 64 and 121 ms instead of 142, 211 and 208 ms. The 512 requests took as long as before.

**Cost.** A connection has at most 8 in flight. They still share the thread with other volumes, and no I/O limit counts them.

**Tests.** `LimitsBlockStatusRequestsInFlight`.
