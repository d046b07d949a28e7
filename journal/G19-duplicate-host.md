# G19: a second machine with a host's name took its stores out of service

Recorded in an audit of the promises; reproduced by an independent model tester of the protocol.

**Symptom.** The newcomer declared the real host's stores lost, and the two fenced each other without end.

**Cause.** A start assumed that the previous daemon had ended.

**Fix.** A daemon whose address differs from the recorded one first calls that address, and exits if the host answers.

**Cost.** One etcd read in each start, and up to 5 s after a change of address. A planned restart skips both.

**What remains.** A host that is paused or cut off at that moment looks like a dead one that is being replaced. Its data is kept.

**Tests.** `test_duplicate_host.py`.
