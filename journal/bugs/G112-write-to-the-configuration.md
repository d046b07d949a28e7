# G112: a guest's write to its configuration ended its QEMU

- **Found by** an independent model tester of guests.
- **Symptom:** at the second write to the `writeback` byte, QEMU aborted in `vhost_dev_set_config`.
- **Cause:** the backend offered `CONFIG`, but closed the connection at `SET_CONFIG`.
- **Fix:** it ignores the write, as a device does for a read-only field. A refusal would let the guest fill QEMU's log.
- **Test:** `IgnoresAWriteToTheConfiguration`.
