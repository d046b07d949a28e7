# G36: a hung ext4 without lazytime blocked its I/O thread

Recorded in [hung-devices.md](../hung-devices.md); reproduced by an independent model tester of overload.

**Symptom.** A device that stopped during a journal write delayed a guest on another device.

**Cause.** A write updates the file's time inside `io_uring_enter`. The daemon only avoided the ring when a hang was likely.

**Fix.** On ext4 without `lazytime`, every write goes to the disk's own threads. The mount options are read when the store opens.

**Cost.** A thread's wake-up for each batch on such a mount; not measured.

**Test.** `test_io_thread_submits_no_write_that_the_journal_can_block`.
