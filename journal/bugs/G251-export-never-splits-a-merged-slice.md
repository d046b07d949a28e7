# G251: an export never split a merged slice with data

- **Found by** an independent model tester.
- **Symptom:** only two spares had the last writes, and each was damaged in another block of one slice. The guest read everything, but the export failed after 60 s.
- **Cause:** the export halved a request only after a full member's `DataLoss`, and never replaced its merger.
- **Fix:** a merger that has met damage is replaced by one for half of the range, down to one block. The daemons are unchanged.
- **Test:** `MergesTheSlicesOfSparesThatAreDamagedInAdjacentBlocks`.
