# W46: a failed host command undid a later one

- **Found by** an independent model tester of the core.
- **Symptom:** a `host drain` that had timed out took effect after a successful `host undrain`.
- **Cause:** policies were written, and hosts unregistered, without a condition. The maintenance record had one, but a
  command that changed nothing wrote nothing, so a delayed `--end` could erase a grant that was confirmed later.
- **Fix:** each of these writes is conditional on the revision that its command has read, and begins only before the
  command's deadline. A command writes even an unchanged value.
- **Cost:** one more read for a drain, two for a removal, and a write for a repeated `host maintenance`.
- **Test:** `LateHostCommandTest`, which delays each etcd request in turn.

**More tests:** `late_host_command_test.cc`.
