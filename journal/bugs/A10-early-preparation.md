# A10: a preparation from before a domain's start stayed open to `remora-guest`

**Found by** an independent model tester of clients. A member of the group on the prepared host read the running domain's
disk, and took it with a write.

**Cause.** A start named the domain only in the owner's attachment.

**Fix.** After it has attached a volume, and before QEMU starts, the hook aborts a preparation that names no domain. Naming the
domain in it instead would leave its open connections usable.

**Cost.** One more listing for each volume at a start.

**Test.** `test_start_of_a_domain_closes_the_socket_of_an_earlier_preparation`.
