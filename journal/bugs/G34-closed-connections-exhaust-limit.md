# G34: closed connections counted toward the connection limits

**Found by** an independent model tester of guards. During an outage, QEMU was started and killed four times, and the
fifth could not start.

**Cause.** One limit bounded both the open connections and the memory of closed ones whose reads were waiting.

**Fix.** Only open connections count when one is accepted. While as many closed ones have requests in flight, new requests
wait instead, so the memory stays bounded.

**Cost.** That bound doubles.

**Tests.** `ClosedConnectionsWithReadsDelayANewOneAndDoNotCloseIt`, for each frontend.
