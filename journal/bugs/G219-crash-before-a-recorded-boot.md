# G219: a crash just after a store opens counts as a power loss

**Open. Found by** the simulator, in one of 80,000 seeds. It has not been shown on the real programs.

**Symptom.** Two daemons crash shortly after a store has opened late, and a third host is lost. The takeover waits for that host or its removal,
although the guarantees say that a crash does not count. No data is lost.

**Cause.** A store is intact only if its watermarks in etcd and in shared memory both name the boot that it last ran in. A store that opens after
its daemon's start takes the new boot before either is written.

**Untried fix.** Write the shared memory's watermark when the store opens, and accept a boot that only the shared memory knows if it continues the recorded one.

**Test.** None shows it. The simulated operator ends this wait, as the exemption `wait ended after an unrecorded boot`, which has a ceiling.
