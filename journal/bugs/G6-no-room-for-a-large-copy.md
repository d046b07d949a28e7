# G6: nothing made room for a large copy

**Found by** the fault benchmark, and diagnosed by an independent model tester of the store.

**Symptom.** After a disk failed, a volume kept two copies in a cluster that was 62% full. A drain stopped likewise.

**Cause.** The balancer spreads free space evenly, and relieved only stores above 80%. So no store admitted the copy.

**Fix.** A plan without a target carries a request for space. The balancer moves smaller far copies off one store, if that
frees enough, and starts no move for the band meanwhile.

**Cost.** The moved copies. The search is greedy and examines eight stores, so it can miss a packing that exists.

**Test.** `EvictionTest`.
