# G27: a read that waited 30 s for etcd was not retried

**Found by** an independent model tester of the protocol.

**Cause.** The owner stopped renewing its lease from etcd after 30 s without a new request.

**Fix.** A waiting read keeps the renewals going.

**Tests.** `OwnerWaitTest.ReadThatWaitsForALeaseCompletesWhenEtcdReturns`.
