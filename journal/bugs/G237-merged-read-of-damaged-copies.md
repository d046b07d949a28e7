# G237: a merged read waited although every block had an intact copy

- **Found by** an independent model tester, from reading. Confirmed in the simulator.
- **Symptom:** the full members lacked a write that only spares held, and each was damaged in one of the blocks of a read. That read waited until a store had space, although each of its blocks was readable alone. A snapshot's read did the same.
- **Cause:** a member refuses a whole slice for one damaged block. Its answer to the read itself was "outdated", so nothing made the caller split the read.
- **Fix:** after such a refusal a read of several blocks fails as damaged, and its caller repeats it block by block. An owner first gives the other slices 250 ms, and a snapshot's reader one round. A read of one block never fails for this.
- **Open:** a query of extents is not split, and still waits in that state.
- **Tests:** `MergedReadCombinesCopiesThatAreDamagedInDifferentBlocks`, with the extents as an expected failure; `MergedReadOfCopiesThatAreDamagedInDifferentBlocksIsSplit`.
