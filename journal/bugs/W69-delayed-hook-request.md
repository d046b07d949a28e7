# W69: a delayed request of the hook applied to a newer attachment

**Found by** an independent model tester of clients, from the code.

**Cause.** The hook listed a volume's attachments, and then named at most a host in its detach, abort or switchover.

**Fix.** Each request names its attachment. The placement service ignores a detach or abort, and refuses a switchover, if the
record has another.

**Cost.** None.

**Test.** `RequestWithAnAttachmentIdAffectsNoOtherAttachment`. The abort shares the switchover's condition.
