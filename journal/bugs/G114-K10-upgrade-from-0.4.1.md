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

## K10: the volumes of a domain that stopped during the switch stayed attached

- **Cause:** the release runs in a background process of 0.4.1, which the new placement service refuses.
- **Fix:** `remora-activate` lists the marks of pending releases before it switches the programs, and the new hook repeats those releases in the background.
- **Wrong guess:** "only the old process knows the attachment and the domain's other disks". The marks of one release have the same content. A release without an attachment id already
  existed for failed starts, and is safe here, because a domain that claims the volume removes the mark.
- **Rejected:** resuming every mark at each activation. A process of a later version may have the proof of a save, which another process would not record.
- **Remains:** a domain that stops in the last 3 s before its host's switch has no mark yet. The resumed release also lacks the id of the migration's source, so it does not detach a volume that a
  stale source has taken back.
- **Tests:** `test_activation_finishes_a_release_that_the_previous_version_has_left_pending` with mocks, and `test_release_of_the_previous_hook_is_resumed` with the hook of 0.4.1.
