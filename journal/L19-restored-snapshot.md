# L19: a fenced owner served after the restore of an etcd snapshot

**Found by** the simulator, which gave such seeds no verdict, and shown on real processes by an independent model tester.

**Symptom.** The owner and its spare missed a forced attach. After the restore they started first, and the fenced guest
read old data. With a new spare it acknowledged a write, which the recovery discarded.

**Cause.** Every detector compared etcd with something newer that a host knew. These hosts knew nothing newer, and to
them two silent members look like two dead ones, which the protocol must survive.

**Fix.** A restore keeps etcd's revision but starts a new Raft log. `RestoreDetector` compares the growth of both since
a key that it wrote. A daemon uses a reply only with a check that is at most 250 ms older, so it freezes the metadata
before it acts. Every simulator seed now has a verdict.

**Cost.** Two more etcd calls, and up to one more round trip, for a daemon's first request in 250 ms.

**Tests.** `test_restored_snapshot_freezes_hosts_that_know_nothing_newer`, `FreezesARestoredEtcdWhoseRevisionShowsNothing`.

**Remains.** A copy of etcd's data directory keeps its log, and an etcd that reserves the Status call for root hides it.
`test_rolled_back_data_directory_of_etcd_keeps_a_former_owner_fenced` is an expected failure.

**Rejected.** Requiring three earlier members for a lease or a new spare: no volume would survive two dead hosts.
Comparing the cluster id: a restore with the configured token keeps it.
