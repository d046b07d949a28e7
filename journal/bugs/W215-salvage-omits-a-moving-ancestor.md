# W215: a clone's salvage wrote zeros for a healthy parent

- **Found by** an independent model tester. It is a regression of the fix of G187.
- **Symptom:** while a host of the parent was drained, the salvage kept an image without the inherited blocks, and reported them as lost.
- **Cause:** any `NotFound` or `FailedPrecondition` of an ancestor's survey counted as a lost ancestor. A removed replica returns `NotFound`.
- **Fix:** only the reason `source_lost` counts: the ancestor was deleted, or no member can be read. After any error or gap, the command reads the record again. It repeats the survey if the members have changed or a replica has vanished, and fails without an image after three surveys.
- **Elsewhere:** the other uses of these codes in `src/transfer` and `src/backup` judge replies of the placement service, or only fail the command.
- **Remains:** a copy that moves after the survey fails the salvage, which must then be repeated.
- **Tests:** `AncestorSalvageTest`.
