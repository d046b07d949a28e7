# G47: a daemon whose HTTP port was briefly in use never served metrics

**Found by** a model developer, from a lead about restarts directly after SIGKILL.

**Symptom.** The daemon logged "running without metrics", and did so until its next start.

**Cause.** It tried to bind `http_address` once.

**Fix.** It retries every second, and logs each new cause once.

**Test.** `test_metrics_are_served_once_the_port_is_free`, which occupies the port itself.
