# G74: commands died on their caller's signal disposition or file size limit

**Found by** an independent model tester of the operator's tools. With SIGCHLD ignored, `volume import` and `host patch` aborted.
Under `ulimit -f`, `volume export` died on SIGXFSZ and left `remora-partial-*`.

**Cause.** The kernel discards a child's exit status while SIGCHLD is ignored, so `waitpid()` failed a check. Only the daemons ignored SIGXFSZ.

**Fix.** `Subprocess::start()` resets SIGCHLD, and the CLI ignores SIGXFSZ. The daemons use no child's exit status.

**Cost.** The CLI's children, such as hooks, inherit the ignored SIGXFSZ.

**Tests.** `test_import_succeeds_if_the_caller_ignores_sigchld` and `test_export_beyond_the_file_size_limit_leaves_no_file`.
