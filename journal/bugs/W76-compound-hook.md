# W76: `host patch` reported hosts as patched whose hook had not run

**Found by** an independent model tester of the operator's tools. `--hook 'test -x ./hook && ./hook'` patched no host, and
`--hook './hook | tee log'` ran the hook without arguments and ignored its failure. Both exited with 0.

**Cause.** The hook runs as `exec HOOK "$@"`, which is right only for a simple command.

**Fix.** Before a cycle starts, `sh -n` parses the hook as the word list of a `for` loop, which refuses lists, pipelines and
comments. Redirections remain allowed. Dropping `exec` would have fixed only the first form.

**Correction**, found by an independent model tester of the fix. A final `>` took the first argument as its file, a final backslash
changed that argument, and `>|log` was refused. The hook must now also parse by itself, so it cannot consume what is appended. A hook
that expanded to nothing, like an unset variable, ran patch(1), which succeeded; it now fails.

**Rejected.** Passing the arguments in the environment would break the hooks of 0.4.0. Appending them in a shell function would still
need both checks: a pipeline hides the hook's exit status, and a syntax error should precede the cycle.

**Tests.** Those marked W76 in `test_patch_cycles.py`.

**More tests:** `test_hook_must_be_a_single_command`, `test_hook_may_force_a_redirection`, `test_hook_that_expands_to_no_command_fails`.
