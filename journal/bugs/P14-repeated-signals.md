# P14: a closed terminal leaves a partial file or volume

**Found by** an independent model tester of the backup tools.

**Symptom.** Closing the terminal left `remora-partial-*` or an `importing` volume in about half of the attempts, and
SIGHUP ended an export under `nohup`.

**Cause.** The handler had `SA_RESETHAND`, and both the shell and the kernel send SIGHUP. It also replaced `SIG_IGN`.

**Fix.** The handler stays installed for every signal, including SIGINT, which `timeout` can also deliver twice. An
ignored SIGHUP stays ignored.

**Cost.** A second Ctrl-C no longer ends the cleanup, whose requests have timeouts. SIGQUIT does.

**Tests.** `test_repeated_signals_do_not_prevent_the_cleanup` and `test_export_under_nohup_ignores_sighup` in
`tests/integration/test_interrupted_transfers.py`.
The first failed when the whole suite ran under `nohup`, because the export inherited the ignored SIGHUP. `start_command` now
restores the default disposition.
