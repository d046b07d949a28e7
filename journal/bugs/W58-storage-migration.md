# W58: a storage migration onto a volume was refused as fenced

**Found by** an independent model tester of clients. It worked in 0.4.0; the fix of L37 had introduced this.

**Cause.** `started` refused every migration whose volumes no other host had.

**Fix.** It accepts one whose volumes were never attached, and are not in the sender's metadata. Accepting every volume that has had
no domain would let a fenced instance without metadata overwrite a volume that was imported again under its name.

**Cost.** The retry of a failed storage migration needs new volumes. The error says so.

**Test.** `test_storage_migrates_onto_new_volumes`.
