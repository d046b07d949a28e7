# P14: a closed terminal leaves a partial file or volume

**Found by** an independent model tester of the backup tools. Another one noticed the order of publication by reading.

**Symptom.** Closing the terminal left `remora-partial-*` or an `importing` volume in about half of the attempts, and
SIGHUP ended an export under `nohup`.

**Cause.** The handler had `SA_RESETHAND`, and both the shell and the kernel send SIGHUP. It also replaced `SIG_IGN`.

**Fix.** The handler stays installed for every signal, including SIGINT, which `timeout` can also deliver twice. An
ignored SIGHUP stays ignored.

**The same promise.** An export of several volumes renamed its images one after another. A failure of the second left the
first, and with `--overwrite` a set of two instants. `PartialFile::publish_files()` keeps each replaced file under a
second name until all renames are durable, and restores it after a failure. No system call renames several files at once,
so SIGKILL or a power loss between the renames can still leave a mixed set; both sets are then complete on disk.

**Cost.** A second Ctrl-C no longer ends the cleanup, whose requests have timeouts. SIGQUIT does.

**Tests.** The last three in `tests/integration/test_interrupted_transfers.py`.
