# G48: socket files accumulated after crashes

**Found by** a model developer, from a lead.

**Symptom.** Each attachment that ended while its daemon was down left two files in `socket_directory`.

**Cause.** Only a listener's destructor, or a new listener on the same path, removed a socket file.

**Fix.** A starting daemon removes the guests' sockets on which no process listens, as a clean stop would have.

**Test.** `test_start_removes_the_sockets_of_an_ended_attachment`.

**Second fix.** The cleanup could unlink the socket of another daemon with the same `socket_directory`, as between its `bind()` and
`listen()`. It is skipped if the directory has another host's lock file, so stale files remain there. A lock around `bind()` could
block an I/O thread. Test: `test_start_keeps_the_socket_of_another_daemon_before_its_listen`.
