# G252: an incremental export failed beside two hung devices

- **Found by** an independent model tester. Release 0.5.0 has it too.
- **Symptom:** the export failed after 60 s without progress, although the third copy was intact.
- **Cause:** two slice timeouts of 30 s equalled the progress timeout. A shorter one alone is no fix: after the second timeout, the first member's delay has passed, and the record's order selects it again.
- **Fix:** the slice timeout is 25 s. Among otherwise equal members, the export prefers the one whose last failure is oldest, and then one that is not excluded.
- **Tests:** `ReachesTheThirdCopyWithinTheProgressTimeout`, `PrefersAMemberThatIsNotExcluded`.
