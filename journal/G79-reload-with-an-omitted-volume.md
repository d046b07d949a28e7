# G79 (open): a reload closes the connection of an omitted volume's guest

- **Found by** an independent model tester of the fixes.
- **Symptom:** a recovery omits an attached volume, and the owner's daemon is reloaded before the recovery is repeated. The NBD connection is closed.
  If another volume was deleted since the recovery, its requests fail instead. No data is lost.
- **Cause,** from reading: the next daemon has no record to open the attachment with, and closes the connections that nothing claims.
- **Not attempted.** The daemon would have to open the attachment from its restart state, and let it wait.
- **Test:** `test_reload_keeps_the_guest_of_an_omitted_volume` is an expected failure.
