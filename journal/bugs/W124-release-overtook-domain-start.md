# W124: a detach or migration without `--force` took a volume from a domain that had just started

- **Found by** the [review of all preconditions](../command-preconditions.md) after L75. It was reproduced in the simulator only.
- **Symptom:** the hook's attach succeeded, and a `volume detach` or `volume migrate` that was already running then released the volume.
- **Cause:** only the placement service checked that the attachment names no libvirt domain, for a migration in its cache. A domain that starts
  on an existing attachment changes neither the epoch nor the successor. A detach's retries did not check again either.
- **Fix:** a command says that it has seen no domain. The owner then refuses the release if the record names one, or a swap for one is running.
  It refuses that swap once a release has begun. The placement service decides again from the new record.
- **Not changed:** a prepared switchover. The destination's first write may take the volume at any time, so the check is only advice there.
- **Cost:** one field in the request. An owner that still runs 0.5.0 ignores it.
- **Tests:** `DetachSparesADomainThatStartsMeanwhile`, `MigrationSparesADomainThatStartsMeanwhile`, and the mutation `release_needs_observed_vm`.
