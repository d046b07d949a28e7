# G249 (open): the hook's claim stays if libvirtd ends during a start

- **Found by** an independent model tester of libvirt.
- **Symptom:** each start of another domain with that volume on that host fails with `is in use by domain UUID`, until a reboot. The same domain can start. No data is lost.
- **Cause:** libvirt has no status file during `prepare`, so its next daemon runs no `release`. Only that removes the claim.
- **Change:** the error and docs/qemu.md name the remedy: `volume detach --force --host HOST`, and the removal of the claim's directory.
- **Rejected:** replacing a claim whose attachment has ended and whose pid file is unlocked. A starting domain looks the same: it has no QEMU until after `prepare`, its link is absent or outdated until the attach, and it can be fenced meanwhile. Its QEMU would then follow links to the other domain's attachment. Only libvirt knows that a start has ended, and a hook that waits for a call to libvirt can deadlock it.
- **Tests:** `test_start_takes_the_claim_of_a_start_without_a_release` is an expected failure. `test_refusal_names_the_remedy_for_a_start_without_a_release` applies the remedy.
