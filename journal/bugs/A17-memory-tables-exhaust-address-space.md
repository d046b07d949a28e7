# A17: one client's memory tables exhausted the address space

**Found by** an independent model tester of guests. While one client replaced sparse tables of 4 TiB in a loop, 79 to 88% of another
guest's tables were refused.

**Cause.** The limit counted only the current table. Replaced mappings waited in one unbounded queue.

**Fix.** A mapping is charged to its attachment until it is unmapped. An attachment gets a sixteenth of what the others leave of 96 TiB, and
has its own queue, of 512 mappings. After 64 attachments have taken their maximum, another still gets more than 64 GiB.

**Options.** A fixed share fails against a QEMU with 32 disks. A bound by the host's memory refuses overcommitted guests, and is no
tighter on a large host.

**Cost.** A guest of 4 TiB can have 9 vhost-user disks, and one of 1 TiB 81; the address space allowed about 30 and 125.
A guest above 3 TiB cannot move to another process on the same attachment.

**Tests.** `test_memory_tables_leave_address_space_for_other_volumes`, `mapping_budget_test.cc`.
