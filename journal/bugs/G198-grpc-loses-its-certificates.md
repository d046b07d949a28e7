# G198: after a restart of etcd, a daemon can stay disconnected for good

**Open. Found by** a developer, in one of 37 runs of `test_rolled_back_data_directory_of_etcd_keeps_a_former_owner_fenced` on an overloaded machine.

**Symptom.** A host resumed from a pause, and found its connection to etcd closed. Within 2 ms gRPC logged `Unable to get latest root certificates`,
although the files had not changed. Every connection then failed with `Failed to create security handshaker`, for the two minutes that the test waited.

**Suspected cause,** not confirmed. gRPC drops its subchannel at a disconnection, and creates another for the next call. Each watches the
`FileWatcherCertificateProvider`. If the provider sees the new watch before the end of the last one, it reports that error and sends no certificates.

**Untried fix.** Keep a watch alive, for example with the `round_robin` policy, which keeps its subchannels.

**Test.** None: it has not been reproduced.
