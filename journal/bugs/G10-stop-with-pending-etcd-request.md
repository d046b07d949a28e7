# G10: use after free at a stop with a pending etcd request

**Found by** an independent model tester of crashes and hangs.

**Symptom.** With etcd paused, 48 of 120 stops ended in SIGABRT with a corrupt heap.

**Cause.** The I/O threads' reactors were destroyed before the etcd client, whose pending callbacks post to them when they are destroyed.

**Fix.** The daemon destroys the node, the stores, the etcd client and then the reactors.

**Cost.** None.

**Test.** `test_stop_with_a_pending_etcd_request_exits_with_zero`, in which `MALLOC_PERTURB_` makes the use after free crash.
