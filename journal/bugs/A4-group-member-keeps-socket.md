# A4: a member of `remora-guest` kept a connection to a domain's disk

- **Found by:** an independent model tester of the access rules.
- **Symptom:** a process that connected during the hook's `prepare` read and wrote the disk afterwards.
- **Cause:** the socket admitted its group until the hook reserved it, and peers were checked only at `accept`.
- **Fix:** an attachment with a domain admits no connection through the group. If the domain is recorded later,
  earlier connections of other processes are closed once the socket is reserved. Closing them at once would cut off
  the QEMU of a domain that `libvirt-hook record` records while it runs.
- **Cost:** a group member cannot use a prepared destination of a domain's volume.
- **Test:** `test_domain_sockets.py`.
