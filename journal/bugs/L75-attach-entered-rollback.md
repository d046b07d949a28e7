# L75: an attach entered an unfinished rollback

- **Found by** an independent model tester of combined mechanisms.
- **Symptom:** `volume attach`, sent between a rollback's attach and its mark, succeeded a second later. The guest read a mixture of two states.
- **Cause:** only the placement service checked `is_importing`. The host compared the epoch and the successor, which neither the mark nor a detach changes.
- **Fix:** the claim's change of the record refuses a new attachment that is neither internal nor a transfer while the content is
  incomplete. That covers `restore --overwrite` and `receive` too. The placement service calls the same function for its early refusal.
- **Cost:** none. A host that still runs 0.5.0 lacks the check.
- **Tests:** `AttachDoesNotEnterAnInterruptedRollback`, `ForcedAttachDoesNotEnterARunningRestore`, and the mutation `claim_needs_complete_content`.

[The other preconditions](../command-preconditions.md) were checked for the same race.
