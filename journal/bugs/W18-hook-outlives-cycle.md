# W18: a hook's commands outlived `host patch`

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** after Ctrl-C, a command that the hook had started rebooted a host that had a VM again.
- **Cause:** the signal for a parent's death reaches only the direct child, and the destructor that kills the hook's
  process group does not run when a signal ends the command.
- **Fix:** each hook leads a session. A watchdog process kills that session when its pipe from the command closes, and
  when the hook fails. A signal handler would miss SIGKILL, and a kill of the group would miss `timeout ssh ...`.
- **Cost:** one idle process for each running hook. Daemons that create their own session, and commands on other
  machines, are not reached.
- **Test:** `test_no_command_of_a_hook_outlives_the_cycle`.
