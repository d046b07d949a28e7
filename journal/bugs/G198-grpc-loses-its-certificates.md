# G198: after a restart of etcd, a daemon could stay disconnected for good

**Found by** a model developer, in one of 37 runs of `test_rolled_back_data_directory_of_etcd_keeps_a_former_owner_fenced` on an overloaded machine.

**Symptom.** A host resumed from a pause, and found its connection to etcd closed. Within 2 ms gRPC logged `Unable to get latest root certificates`,
although the files had not changed. Every connection then failed with `Failed to create security handshaker`, for the two minutes that the test waited.

**Cause.** gRPC drops its subchannel at a disconnection, and creates another for the next call. Each watches the `FileWatcherCertificateProvider`.
gRPC 1.51 ends a watch in two steps under two mutexes. A watch that starts between them gets that error, and never the certificates.

**Evidence.** Two stress programs did not reproduce it, because gRPC destroys subchannels seconds later. A third delayed the thread between the two steps,
by interposing the mutex's unlock. It logged the same errors in 3 of 3 runs, and in none of 3 with the fix.

**Fix.** Each client has one more channel, to `/dev/null`, whose failed subchannel keeps a watch for the client's life. The `round_robin` policy would
do that too, but changes which address a call uses.

**Test.** `CertificatesAreWatchedWithoutAConnection` checks the watch. No test forces the race.
