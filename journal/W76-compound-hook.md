# W76: `host patch` reported hosts as patched whose hook had not run

**Found by** an independent model tester of the operator's tools. `--hook 'test -x ./hook && ./hook'` patched no host, and
`--hook './hook | tee log'` ran the hook without arguments and ignored its failure. Both exited with 0.

**Cause.** The hook runs as `exec HOOK "$@"`, which is right only for a simple command.

**Fix.** Before a cycle starts, `sh -n` parses the hook as the word list of a `for` loop, which refuses lists, pipelines and
comments. Redirections remain allowed. Dropping `exec` would have fixed only the first form.

**Test.** `test_hook_must_be_a_single_command`.
