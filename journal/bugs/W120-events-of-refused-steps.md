# W120: the event log showed refused member changes, and omitted real ones

**Found by** three independent model testers.

**Cause.** The event was written when a step was first sent, and not for its repetition.

**Fix.** It is written when the volume's record shows the change, also if the call timed out. A step that the record has overtaken has none.

**Remains.** A leader that fails between a step and its read of the record logs nothing.

**Test.** `LogsEachChangeOnceTheRecordShowsIt`.
