# W98: a start on a failed migration's destination took the running source's disk

- **Found by** an independent model tester of clients. Version 0.4.0 has it too.
- **Symptom:** a destination's host failed at the switchover, and the source resumed. An autostart on the rebooted destination
  succeeded, and the source's writes failed.
- **Causes:** the restarted daemon takes the volume over while the hook runs.
  1. Until that epoch opens, the listing names the destination as owner and destination, and omits the source. The hook saw no VM,
     and detached the volume.
  2. If the listing preceded the takeover, the hook relied on a refusal of its attach. By then its host was the owner.
- **Fix:** the hook repeats a listing of the first kind, and refuses the start itself after one of the second. Neither needs a
  field that a placement service of 0.4.0 lacks.
- **Tests:** `test_libvirt_hook_takeover.py`.
- **Cost:** a start or release waits for the takeover. A refused start also aborts an administrator's unused preparation for that host.

**Correction,** found by an independent model tester of the fix. A placement service of 0.4.0 lists no attachment id, so the refused start's
release aborted a preparation that another client was using. A release without a link now leaves every attachment in use
(`test_refused_start_keeps_a_preparation_that_a_client_uses`).

**More tests:** `test_hook_during_a_takeover_returns_the_volume_to_its_source`,
`test_start_fails_if_its_host_becomes_the_owner_after_the_listing`.
