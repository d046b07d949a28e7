# The map's reserve of free segments

**Problem.** A preallocated store [deadlocked twice](bugs/G8-map-competes-for-free-segments.md) because its map needed space that only a checkpoint
of that map could free. The stuck stores had lent 7 to 19 of the 62 segments that they were allowed to lend. Runs that passed lent 21 to 40.

Only the last option was built. The numbers of the others are calculated.

| Option | Result |
|---|---|
| Refuse data while the map is full | Too late. At 100 MiB/s, the 500 ms until detection use the 57 MiB that cleaning keeps free in a store of 496 MiB. It also refuses records that already have a sequence. |
| Poll and lend faster | Narrows the race. A large store keeps about 2 GiB free, and a compaction can need more, at any speed. |
| Always withhold 1/16 | Needs no measurement, but every large store would be nearly full at 87% instead of 93%, and would clean more, although a dense map never borrows. |
| Require more than 3% for the map | Leaves out existing stores; rejected in the first fix too. |
| Lend ahead of the need | An estimate that is too high costs capacity until a reload, and another writer can take the space. |
| **Withhold the measured deficit, and lend it on ENOSPC** | Costs nothing while the file system has space, and is undone by the next checkpoint. |

**The rule.** After each update, the database measures its *headroom*: the free space, plus what `map/reserve` can release, minus the output that
compactions of all live tables may still write. The *deficit* is what that lacks for one more checkpoint. `SegmentTable::get_free_count()`
excludes the reserve, so admission, pacing, cleaning and the log all treat it as used, and none has a rule of its own.

The deficit lowers the threshold of a nearly full store at once, so growth stops before it is written. The reserve itself grows only by segments that
are free and that neither live data nor the margin for appends in flight need. Otherwise it would stop the overwrites of a full store.

**Estimates.** A checkpoint's bound of 2 KiB for each unit of its budget is half of the capacity of a small store, which would always have reserved
everything. So it is limited to 1/128 of the capacity. That is an estimate and no proof. With an empty reserve, the store lends one segment at a time, as before.
