# G18: the certificate probe skipped unreachable daemons

- **Found by:** an independent model tester of the operator's procedures.
- **Symptom:** `cluster revoke --superseded` cut off a running host that the administrator's machine could not
  reach.
- **Cause:** Only certificate errors counted. The rotation used the same check.
- **Fix:** An unreachable host is skipped only if a new poll by the placement service fails too. A placement
  instance is skipped only if its port is closed while another leads.
- **Cost:** A placement machine that is off needs `--force`, which `rotate-authority` now has too.
- **Test:** `test_unreachable_running_host_prevents_revocation_and_rotation`.
