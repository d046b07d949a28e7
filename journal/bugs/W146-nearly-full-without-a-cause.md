# W146: `status` called a store nearly full at 26%, without the cause

**Found by** an independent model tester of the fix of [G8](G8-map-competes-for-free-segments.md).

**Cause.** The map's deficit lowers a store's available bytes, but the host's report had only the result.

**Fix.** The report has `is_limited_by_map`, and the condition names the map and the remedy. A host of 0.5.0 has no such reserve.

**Test.** `NamesTheMapAsTheCauseOfANearlyFullStore`.
