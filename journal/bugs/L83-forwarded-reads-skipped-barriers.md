# L83 and P28: forwarded reads skipped the source's barriers and limits

- **Found by** an independent model tester of client histories.
- **Symptom:** after a restart of the source, a prepared destination read B, A, B from one block (L83). Its reads also overtook the write of
  a closed connection, and doubled the I/O limit (P28).
- **Cause:** a forwarded read called the owner directly. The barrier of closed connections, the limit and the wait for repeated writes are all above it.
- **Fix:** `AttachmentTable::admit_read` passes a read through those three in the guest's order, and then calls the owner. A snapshot's cut and the
  start of an online export use it too, for the whole volume and without a charge.
- **Cost:** a forwarded read is charged on the source for each 128 KiB and for whole blocks, and makes one `poll` call.
  A snapshot or export waits while a repeated write does, also if that waits for space.
- **Tests:** `RemoteReadTest`, `OrphanedNbdWriteDelaysRemoteReads`, and the mutation `remote_reads_wait_for_repeated_writes`.

## Rejected: submitting the read to the source's device

That was the tester's suggestion. A read in the guest's queue outlives the epoch. After a libvirt migration, the first request in the closed
queue makes the source ask whether its guest has resumed. A forwarded read would ask too early, and the guest's requests would then fail
after a failed migration, instead of waiting for the volume's return. The barrier of closed connections is also above the device.
