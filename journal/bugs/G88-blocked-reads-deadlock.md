# G88: blocked reads of closed connections deadlocked a volume

**Found by** an independent model auditor. A planned restart repeated a large write, and four vhost-user clients disconnected with
overlapping reads pending. No request of the volume completed afterwards.

**Cause.** Reads wait for a repeated write ([L65](L65-repeated-write-behind-the-budget.md)). Its remaining parts waited for the limit
of closed connections ([G34](G34-closed-connections-exhaust-limit.md)), which only those reads could lift.

**Rule.** A read may wait for a mutation, so no mutation may wait for another connection's read. These are all the waits of a repeated write:

| It waits for | Can that wait for a read? |
|---|---|
| The limit of closed connections | It did. The limit now delays only reads. It still bounds memory, because a closed connection's mutations delay all requests. |
| Space, which a discard frees | It did, through the same limit. |
| A queue that an invalid recovered chain had halted | It waited until the connection closed, and so did the ring's stop. A halted queue now finishes the requests that it has taken. |
| Its connection's capacity, or the NBD budget | No. It has twice the capacity of reads, and bypasses the budget. |
| A closed connection's mutations, an I/O limit, a switchover | No. |

**Rejected.** Cancelling a closed connection's reads would remove the limit, but needs a request's identity in three more layers.

**Tests.** Those marked G88 in each frontend's `server_test.cc`.

**More tests:** `ClosedConnectionsWithReadsDelayNoMutation`, `ClosedConnectionsWithReadsDelayNoPartOfAWrite`,
`HaltedQueueCompletesTheRecoveredWritesThatBlockReads`.
