# W210: a daemon did not say that it cannot detect a restored etcd

- **Found by** an independent model tester, from reading. Confirmed with a fake etcd.
- **Symptom:** with an etcd that denies the Status call ([K18](K18-nested-transactions.md)), every restore check passed, and nothing said so.
- **Change:** each daemon logs one warning with etcd's error.
- **Open:** with those releases, a restore is still detected only by a host that knows something newer.
- **Rejected:** refusing writes, which would stop every cluster on a supported release. Using another call: only the reply to Status has the Raft index. Each reply's header has the Raft term, which a restore resets.
  But that shows nothing unless the snapshot's etcd had had more elections than the new one, and it needs another stored baseline.
- **Test:** `RestoreCheckTest.WarnsOnceIfEtcdDeniesTheStatusCall`. `DetectsARestoreAlthoughEtcdDeniesTheStatusCall` is an expected failure.
