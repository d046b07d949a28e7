# G89: a host is lost while a volume's witnesses shrink to three

Open. The simulator found it in 13 of 80,000 seeds.

**Cause.** The [quorum](../witnesses.md) falls from three to two only once three hosts have stored the record with three witnesses.
If one of them is lost before that, the other two cannot announce a new member. No data is lost.

**State.** `host remove` ends the wait. The simulated operator now replaces the lost host, so the seeds pass, but the product still waits.
