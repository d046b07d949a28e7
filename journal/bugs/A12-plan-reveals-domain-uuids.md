# A12: the reply to `host plan` had every domain's UUID

- **Found by** an independent model tester, who recorded the bytes on a host's command socket. The command never printed them.
- **Symptom:** any host learned every running domain's UUID, and with it could attach that domain's disks.
- **Cause:** `host fence` needed the UUIDs in the plan, and the redaction covered only a volume's status. Its tests read the printed output.
- **Fix:** the plan has them only for callers that may use every volume. A host does not get even those of its own guests, because a later batch moves guests that it does not own yet.
- **Elsewhere:** the other messages with a UUID go only to hosts, or to roles that can read every volume.
- **Test:** `ReplyRedactionTest` searches the bytes of replies and errors, for a read-only client and another host.
