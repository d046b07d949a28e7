# G253: a detached volume cannot be exported while its repair stalls (open)

- **Found by** an independent model tester. Release 0.5.0 has it too.
- **Symptom:** two of four hosts are down, and a complete copy answers. Once the replacement delay has passed, each export fails after 60 s.
- **Cause:** the placement service attaches the volume internally, and that owner waits for witnesses (N59). An export needs the tap of any attachment.
- **Why it is open:** an internal attachment may also be an unfinished `detach --force`, whose record lacks acknowledged writes. An export without the tap would then be wrong. No fix was attempted.
- **Remedy:** `volume salvage --output`, which the error and the manual now name.
- **Test:** `DetachedVolumeIsExportedWhileItsRepairStalls`, an expected failure.
