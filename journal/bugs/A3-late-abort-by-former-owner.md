# A3: a former owner aborted a completed migration

- **Found by:** an independent model tester of the access rules.
- **Symptom:** 30 s after a migration, the source's certificate took an unwritten volume back, and the guest
  got EPERM. It could also cancel the next migration between two other hosts.
- **Cause:** The record keeps its predecessor, and that alone permitted the abort.
- **Fix:** After the switchover, the source may abort only if no further migration is prepared, and the owner
  has no domain and reports no connection, or may be fenced. The libvirt hook aborts on the destination, so it
  is unaffected. A time limit was rejected: it leaves the bug inside the limit, and breaks the manual
  procedure after it.
- **Cost:** One more call for such an abort.
- **Test:** `test_former_owner_*` in `test_role_limits.py`.
