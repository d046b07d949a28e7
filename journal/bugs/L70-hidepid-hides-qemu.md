# L70: `hidepid` on /proc hid QEMU from the libvirt hook

- **Found by** an independent model tester of clients. Version 0.4.0 has it too.
- **Symptom:** a destination with `hidepid=2` refused valid migrations. It accepted that of a fenced domain, which overwrote
  an acknowledged write of its replacement.
- **Cause:** the hook searched /proc for a QEMU with `-incoming` after dropping root, and took an empty result for a plain start.
  Likewise, without a readable pid file it silently skipped the metadata and the check of a storage migration.
- **Fix:** the hook's root child reads the command line, of the pid file's lock holder, or else of the only process with the
  domain's UUID. `started` fails if there is none. The daemon needs no change: it queries the lock, and never reads /proc/PID.
- **Tests:** `test_hidepid_admits_a_valid_migration`, `test_hidepid_admits_no_fenced_domain`,
  `test_unidentified_qemu_is_not_taken_for_a_plain_start`.
- **Cost:** a domain with volumes does not start if root cannot read its QEMU's command line.
