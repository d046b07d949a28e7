# G248: the status page stayed blank after a stall of the browser

**Found by** a model that ran the integration tests on an overloaded machine. `test_names_stay_text_and_an_outage_is_visible` saw an empty page for 120 s.

**Cause.** The HTTP server closed a connection without a request one second after accepting it. Chromium does not repeat the request for a script
on a new connection, and without one of its scripts the page never starts. With Chromium's network process stopped for 1.2 s at a time,
6 of 8 page loads lost a file. The failed run has no browser log, so this cause is inferred for it.
A change of an IP address on the machine also aborts such requests, in Chromium itself.

**Fix.** The listener has `TCP_DEFER_ACCEPT`, so the kernel holds an idle connection for at least 20 s, and the second starts at its first byte.
A longer timeout in the daemon would instead let idle connections occupy its eight threads. With the fix, 0 of 6 page loads lost a file.

**Tests.** `ServesRequestsThatStartLongAfterTheirConnections`, which fails without the fix.
The clients of `test_http_clients_occupy_few_descriptors` now send one byte, so that the daemon still accepts them.
