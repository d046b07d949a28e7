# G79: a reload closed the connection of an omitted volume's guest

- **Found by** an independent model tester of the fixes.
- **Symptom:** a recovery omitted an attached volume, and the owner's daemon was reloaded before the recovery was repeated. The NBD connection was closed.
  If another volume had been deleted since the recovery, its requests failed instead. No data was lost.
- **Cause:** the next daemon closed the connections of every volume without a record. It also took any deletion since the recovery for that volume's.
- **Fix:** the connections stay suspended, through further restarts too. No attachment exists until a recovery restores the record, which then
  decides as after any restart. A daemon notes the generation in which it found the volume omitted, and passes that on; later deletions
  in that generation are of other volumes. The check for a deletion also reads the record again, in the same transaction.
- **Fencing:** such a guest can write again, so the host lists its volume in its inventory and its report. `host fence` and `host maintenance`
  then fail as they do without the reload ([W52](W52-fence-after-a-partial-recovery.md)).
- **Rejected:** opening the attachment from the restart state, which lacks the volume's name, serial and limits.
- **Cost:** the guest's requests and vhost-user control messages wait until the next recovery, and its sockets accept no connection.
  The restart state has one more field, which 0.4.0 ignores.
- **Regression of that fix,** found by another independent model tester: after a partial recovery, a reload also suspended a client of a volume
  that had been deleted earlier, which blocked its host's maintenance. Now only an attachment that had not ended stays suspended, or is listed
  in the inventory and the report. The requests of an ended one fail, as before the reload.
- **Gaps of that fix,** found by the same tester:
  - A connection that was already suspended was passed on with the omission of an earlier generation. Its restart state is now updated.
  - An export that was opened without a record kept the volume's id as its name and serial. A restored record now replaces both.
- **Remains:** if another volume is deleted between a partial recovery and the host's detection of the omission, the guest's requests fail with
  EPERM until a recovery restores the record. After a restart, the name and serial are the placeholders until then. `last-deletion` names no volume,
  so a fix needs a tombstone per volume in etcd, which was not attempted.
  `test_request_waits_if_a_deletion_precedes_the_detection_of_the_omission` is the expected failure.
- **Limits,** from reading: a crash can lose the noted omission, with the same result. The connections from a stopping daemon of 0.4.0 name no volume,
  and are still closed. A suspended active attachment is listed even after its client has exited, as an owner without a client is.
- **Tests:** `test_reload_with_omitted_volume.py`.

The remainder is fixed in 0.5.0 by [recorded deletions and generations](../recorded-deletions-and-generations.md).
