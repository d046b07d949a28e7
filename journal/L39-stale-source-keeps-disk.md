# L39: a stale source kept its unwritten disk

**Found by** an independent model tester of clients. The destination of a failed migration had written one of two
vhost-user disks. The resumed source kept the other, and wrote to it.

**Cause.** The destination's hook detached from the source only the volumes that it had returned itself. Here the
source's automatic abort came first.

**Fix.** After a write on the destination, the hook detaches every volume of the domain that the source has.

**Remains.** The source can write to that disk until the destination's hook has run.

**Test.** `test_stale_source_loses_a_volume_that_it_took_back_by_itself`.
