# P6: concurrent `volume verify` commands delayed migrations

- **Found by** a run with 592 hosts, and reproduced by an independent model tester under stress.
- **Symptom:** beside 592 verifications, the median `volume migrate` took 102 ms instead of 9.
- **Cause:** each verification kept 24 reads in flight, whose replies the leader's one thread handles.
- **Fix:** all verifications share 16 slots, each for one slice of all members. A read frees its slot after 250 ms, so
  that a hung host does not stop the others.
- **Cost:** more than two concurrent verifications are no longer faster in total.
- **Test:** `ConcurrentVerificationTest`.

**More tests:** `ReadsInFlightAreBoundedAndAHungReadFreesItsSlot`.
