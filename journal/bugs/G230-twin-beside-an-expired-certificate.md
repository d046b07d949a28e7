# G230: a copy of a host's disks started beside that host, whose certificate had expired

- **Found by** an independent model tester of [G19's fix](G19-duplicate-host.md).
- **Symptom:** both daemons claimed the volume about 400 times a second, and the guest got no reply. No data was wrong.
- **Cause:** any rejected certificate counted as proof that the host had left its address. An expired or revoked one belongs to a daemon whose connections may continue.
- **Fix:** only a valid certificate with another name counts. An address that another cluster uses now needs `replaced_address`.
- **Test:** `test_copy_of_the_disks_of_a_host_with_an_expired_certificate_is_refused`.
