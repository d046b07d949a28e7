# G256: intact stores were formatted just after their files had returned

- **Found by** a rare failure of `test_last_copies_survive_the_absence_of_a_file`.
- **Symptom:** all three stores of a volume lacked `map`, and it was moved back into each. host0 opened its store, and within 0.4 s the other two were formatted. One copy remained, and the volume waited.
- **Cause:** a daemon notices returned files only after two polls, 500 ms apart. The check for a format runs every second, needs one intact copy elsewhere, and relied on the old verdict.
- **Fix:** the inspection that precedes each automatic format refuses it once the absent files are there. The store is then opened, and formatted only if it is still damaged. `host discard-store` is unchanged.
- **Limit:** a store whose file is still absent when another copy opens is formatted, as the manual says.
- **A wrong first conclusion:** I took the test for wrong, and let it stop two hosts. An independent model reviewer noted that it had followed the manual, and that the inspection already existed. Pausing etcd in the test did not work either: no store opened meanwhile.
- **Test:** that test now pauses two hosts until the third has opened its store, and forbids any format. It failed 9 of 9 runs without the fix.
