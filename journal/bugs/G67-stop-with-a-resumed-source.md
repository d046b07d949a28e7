# G67: a reload or restart with a resumed vhost-user source corrupted the heap

**Found by** an independent model tester of clients, in a random history. The stopping daemon crashed in 15 of 20 runs, and the
connections of its other volumes were closed.

**Cause.** `AttachmentTable` destroys its entries after its other members. An export's destruction reports the guest's disconnection,
and an attachment that awaits the return of its volume then asked the table to read the record.

**Fix.** That callback is guarded by the table's `Lifetime`, which is destroyed first.

**Test.** `test_restart_with_a_resumed_source_keeps_other_connections`, which also runs under the sanitizers.
