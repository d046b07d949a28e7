# L21: a restart applied a split write twice

**Found by** an independent model tester of guests. During a 200 MiB vhost-user write, an NBD client read its
first sector and overwrote it. After a planned restart the sector had the large write's data again.

**Cause.** The in-flight record had one flag per request, so completed parts ran again. A crash did the same.

**Fix.** That byte now also counts the write's leading completed parts, and the next daemon continues after them.
The record's layout is unchanged, and a flag of 0.4.0 means that no part has completed.

**Cost.** A byte counts 254 parts, so a request above 254 MiB runs in parts of up to 5 MiB.

**Rejected.** Passing the progress in the restart's state covers no crash. Delaying every overlapping write would
make discards wait for writes that wait for space.

**Test.** `VhostLargeRequestTest.RestartAndReconnectionRepeatNoCompletedPartOfAWrite`.
