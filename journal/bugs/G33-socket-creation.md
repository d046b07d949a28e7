# G33: a failed creation of a guest's socket is never retried

**Found by** an independent model tester of the guards.

**Symptom.** After a start with no free inode in the sockets' file system, an attached volume never got its socket.

**Cause.** The error was only logged, and nothing else reads an unchanged record again.

**Fix.** The attachment table tries again every 5 s. Connections from a planned restart wait for that.

**Cost.** None. Only the log names the cause.

**Test.** `test_creation_of_a_socket_is_retried`.
