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
- **Limit,** from reading: the requests still fail if another volume is deleted before the daemon that served the guest has noted the omission,
  and the current daemon has not noted it either. The connections from a stopping daemon of 0.4.0 name no volume, and are still closed.
- **Tests:** `test_reload_with_omitted_volume.py`.
