# G114 and K10: two waits in the upgrade from 0.4.1

Both need daemons of 0.4.1. Neither occurs in an upgrade from 0.5.0, which has the same wire format and records that a store is intact.

## G114: a volume that was attached during the check waited for a host that was down

- **Found by** an independent model tester.
- **Cause:** `remora-activate` waited 9 s for owners to exclude that host, although an epoch may begin within that time.
- **Fix:** it waits until no volume's epoch has changed for 9 s, and refuses after 60 attempts.
- **Remains:** an epoch that begins between the check and the switch.
- **Rejected:** counting a replica as intact after a planned restart from 0.4.1. That version does not record whether the replica was confirmed, so one that
  a power loss had rolled back would count too. That trades a wait for lost writes.
- **Tests:** `test_check_waits_until_the_latest_owner_has_excluded_a_host_that_is_down` and the next one, with a mock of `remora`.
  The expected failure `test_activation_refuses_an_epoch_that_begins_between_the_check_and_the_switch` shows the gap, but not the wait that follows.

## K10: the volumes of a domain that stops during the switch stay attached (open)

The release runs in a background process of 0.4.1, which the new placement service refuses. Its mark on disk has only the volume's name. A safe release also needs the
attachment's id, the domain's other disks, and whether any of them was written since a migration: otherwise it can detach a volume that it should return to
a running source. Only that process has them. No code was written. Starting the domain, or `volume detach --force`, ends the state.

**Test:** the expected failure `test_activation_finishes_a_release_that_the_previous_version_has_left_pending`.
