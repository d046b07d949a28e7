# L39: the stale source's abort could overtake the destination's detach

**Found by** an independent model tester of the fixes. In 3 of 18 attempts, the stale source still kept its unwritten disk.

**Cause** (from the event log and the code). The source's automatic abort came between the hook's listing and its detach.
The detach succeeded while the volume went to the source, and the hook ended.

**Fix.** If there is a stale source, the hook lists the volume again after the detach. It retries while its own
attachment is still the owner, and detaches the stale one.

Only a source of 0.4.0 still makes that abort; a newer one [waits for the hook](L39-stale-source-keeps-disk.md).

**Test.** `test_resumed_source_waits_for_the_hook_of_the_destination`. None reaches the second listing's window.

**More tests:** `test_stale_source_cannot_take_an_unwritten_volume_back`, `test_stale_source.py`.
