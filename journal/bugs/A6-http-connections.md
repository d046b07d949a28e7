# A6: idle HTTP connections stall a restart, and `EMFILE` fails a store

**Found by** an independent model tester of crashes and hangs.

**Symptom.** 200 idle connections to `http_address` stalled guests for 11 s in a planned restart. More of them used up the
daemon's descriptors, and its store then stayed failed.

**Cause.** cpp-httplib queues accepted sockets without a bound, and serves them all when it stops. RocksDB treats a failed
`open()` in a flush as permanent.

**Fix.** The server stops accepting at 64 connections, and shuts down their sockets when it stops. An open map repeats an
`open()` that fails with `EMFILE`, `ENFILE` or `ENOMEM`.

**Cost.** Idle clients can still delay a scrape.

**Second fix.** A store that met the limit while it opened stayed out of service until a reload, and its directory's label and
`/etc/fstab` counted as empty. Each of these now fails with the code after which the opening is retried every second.

**Tests.** `tests/integration/test_resource_limits.py`, `FileDataDirectoryTest`.

**More tests:** `test_http_clients_occupy_few_descriptors`, `test_store_outlasts_the_descriptor_limit`.

**More tests:** `OpeningAtTheDescriptorLimitFailsWithARetriedCode`, `InspectionFailsAtTheDescriptorLimit`.
