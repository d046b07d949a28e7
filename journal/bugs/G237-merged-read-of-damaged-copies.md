# G237, G244: a merged read waited although every block had an intact copy

- **Found by** an independent model tester, from reading. Confirmed in the simulator.
- **Symptom:** the full members lacked a write that only spares held, and each was damaged in one of the blocks of a read. That read waited until a store had space, although each of its blocks was readable alone. A snapshot's read did the same.
- **Cause:** a member refuses a whole slice for one damaged block. Its answer to the read itself was "outdated", so nothing made the caller split the read.
- **Fix:** after such a refusal a read of several blocks fails as damaged, and its caller repeats it block by block. An owner first gives the other slices 250 ms, and a snapshot's reader one round. A read of one block never fails for this.
- **G244,** found by another tester on real processes: a listing was not split, so in that state a query of extents and a flatten waited, and a snapshot's export failed after 60 s. A slice without data is still read and verified, so every full member refused it.
- **Fix of G244:** after a refusal the merger halves such a request and repeats it at once, down to one block. Callers accept a prefix. Only intact slices are merged, so a damaged block is never listed as a hole. Repeating only the first block would take one listing for each block before the damage, holes included.
- **Cost:** none without damage. Refused slices count against the copy rate: with 32 damaged blocks in 1 MiB and a rate of 1 MiB/s, the export took 19 s on a shared machine.
- **Tests:** `MergedReadCombinesCopiesThatAreDamagedInDifferentBlocks` and `MergedReadOfCopiesThatAreDamagedInDifferentBlocksIsSplit`, which include the extents and the listing.
