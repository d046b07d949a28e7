# P15: a write that gets EPERM can be partly stored

**Found by** an independent model tester who checked clients' histories: 0.9 to 15.6 MiB of a 16 MiB write
were visible after `volume migrate` had failed it.

**Cause.** The parts before the release commit, and the others fail. docs/guarantees.md allows that, and a
forced takeover cannot avoid it. docs/nbd.md said that no rejected request changes data.

**Fix.** docs/nbd.md now says which errors leave the data unchanged. No code changed, so there is no test.
