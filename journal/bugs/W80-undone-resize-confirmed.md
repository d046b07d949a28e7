# W80: a resize succeeded although a recovery had undone it

- **Found by** the simulator. It was a gap in [W23's fix](W20-W22-deleted-volumes-return.md).
- **Symptom:** etcd lost a resize that no host had stored. A recovery finished within the command's 10 s, and the command succeeded.
- **Cause:** the hosts confirm any record of at least the change's revision, and a rebuilt record has a higher one.
- **Fix:** the confirmation fails if its last read finds the volume's record in another generation. That covers a limit and a deletion too.
- **Cost:** a command that overlaps a recovery fails even if the recovery has kept its change.
- **Test:** `ResizeThatARecoveryHasUndoneFails`.
