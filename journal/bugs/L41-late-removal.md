# L41: a removal that waited for etcd deleted one of the last two copies

**Found by** an independent model tester of the core. The owner was cut off from etcd during a drain, two other members
were destroyed, and the link returned.

**Cause.** The members' reports were checked once, and the swap was then resent without a deadline.

**Fix.** The reports are valid for 2 s. After that the owner writes the record unchanged instead. Merely giving up would
be unsafe: the member would count again while etcd could still apply the first swap.

**Test.** `OwnerWaitTest.RemovalThatHasWaitedForEtcdIsWithdrawn`.
