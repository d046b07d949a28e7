# G229: a guest that resumes before QEMU's reconnection has no disk (open)

- **Found by** an independent model tester of guests. The rest of [G16](G16-crash-under-a-running-guest.md).
- **Symptom:** the daemon and the keeper end while a vhost-user guest is paused, no descriptor store has the connection, and the guest resumes before QEMU reconnects. Its requests then wait without end.
- **Cause,** from QEMU 7.2's log and not from its source: it ignores the disconnection of a stopped device, fails to start it at the resume ("vhost start failed"), and starts no ring on the next connection.
- **Not fixed:** only the front end of vhost-user can start a ring. vhost-user-blk.md has the remedy: another suspend and resume.
- **Test:** `test_guest_that_resumes_without_a_daemon_and_keeper_regains_its_disk`, an expected failure that also checks the remedy.
