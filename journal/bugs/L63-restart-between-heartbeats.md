# L63: the acknowledgement of a member outlasted its restart

**Found by** an independent model tester of the fix of [L60](L60-corrupt-tail-record.md). A write waited for a third member. Another
member's copy was corrupted, and that member restarted within 75 ms. The write was then acknowledged with two intact copies.
The simulator showed the same for a record that the restart drops.

**Cause.** The owner discarded a member's acknowledgements only when a request failed, and none was in flight during the restart.

**Fix.** A report with another boot count fails the link if the member has acknowledged an uncommitted record. The owner then repeats it.

**Cost.** A reconnection of 10 ms in that case.

**Limit.** If the third acknowledgement precedes the next heartbeat, the copy is lost like one that is damaged just after the commit.

**Test.** `MemberThatRestartsBetweenTwoHeartbeatsReceivesUncommittedRecordsAgain`. A first test with real processes suspended the
owner during the restart, and passed without the fix, probably because the overdue heartbeat used the closed connection.
