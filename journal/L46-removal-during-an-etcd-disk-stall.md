# L46: a removal that etcd applies late deletes one of the last two copies

- **Found by** an independent model tester of the fixes.
- **Symptom:** etcd's disk stalls after it has received a removal, and two other members fail. The drained host then
  deletes its intact copy.
- **Cause**, from reading: [L41](L41-late-removal.md)'s deadline only stops resends, and a member deletes its replica on
  the record alone.
- **Open.**
- **Test:** `test_removal_that_etcd_applies_late_keeps_the_last_two_copies`.
