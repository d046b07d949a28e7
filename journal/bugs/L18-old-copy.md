# L18: an old copy had its original declared lost

Found by an independent model tester of the store and by a model reviewer.

**Symptom.** With an old copy in `data_directory`, the intact store left service after a second.

**Cause.** Ids were compared only after the watermark check. The copy failed that first, and its format declared the shared id lost.

**Fix.** Ids are compared as soon as a store has opened, and at most one directory continues with an id. A store
that has moved waits for the directory in which it last served; without a watermark it waits for all, and the later state
wins. A rolled-back store is kept while a directory that is out of service may hold its id. The suggested fix, which
looked only at open directories, would have missed a late mount.

**Cost.** A store that has moved waits for a hung device at its previous path.

**Tests.** `test_old_copy_does_not_displace_its_original`, `StoreSetTest.LaterInstanceOfAStoreServesWithOrWithoutAWatermark`.
