# L3: a closed connection's write overwrote a later one

**Found by** an independent model tester who checked clients' histories. A client wrote on connection A,
closed it, and wrote the same block on connection B. The block kept A's data in 258 and 538 of 1,000 attempts.

**Cause.** A session learned of a close only from epoll, which reports sockets in any order. B's write
started before A's writes counted as orphans, and A's unread input ran after it. vhost-user had the same
mistake, since rings are polled without epoll.

**Fix.** Between receiving a request and executing it, a session calls `poll` on all connections of its
export. If one has hung up, the request waits until that close has been handled. A closed connection's own
input waits too, and is dropped.

**Cost.** None with one connection. With several, one `poll` per NBD receive or vhost-user request.

**Rejected.** Dropping only the unread input, as the report suggested. A write that is already at the volume,
such as one that merges a partial block, could still land after B's.

**Tests.** `ClosedConnectionTest` in `socket_exporter_test.cc`.
