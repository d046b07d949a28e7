# L48: a recovery trusted a former owner's tombstone

Found by the simulator.

**Cause.** A former owner's removal of a member was delayed until etcd had been restored to a snapshot in which that host still
owned the volume. The transaction then succeeded and wrote a tombstone. The recovery took the successor's record from the
stores, but kept the tombstone and removed the member, so that an acknowledged write had two copies.

**Fix.** If a store holds a record with a later opened epoch than etcd's, the recovery drops the tombstones of that record's
members. A replica that the newest record omits gets a new tombstone under the usual conditions.

**Test.** `RebuildTest.DropsTheTombstoneOfAMemberOfALaterEpochThanEtcdRecords`.
