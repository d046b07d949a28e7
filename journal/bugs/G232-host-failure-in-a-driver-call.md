# G232: the Cinder driver did not repeat a call whose host restarted

- **Found by** an independent model tester of OpenStack. A regression of G189's verification pass, and the rest of G120.
- **Symptom:** a reload or crash of the host during that pass left Cinder's volume in `error`, with its data unchanged.
- **Cause:** a host's failure has the code `failed_precondition`. The driver repeated that code only for an incomplete volume, and the pass precedes the first write.
- **Elsewhere:** 16 commands like the driver's ran beside a killed host. `volume attach` and `volume create --host`, which caches an image, have that code too, as has the attach in a reimage. The others succeed or give `aborted`.
- **Fix:** the driver repeats each `failed_precondition` of these four commands.
- **Cost:** their real refusals take 6 s longer. That of a transfer to an attached volume is still immediate, as is the attach of one.
- **Rejected:** another code in the CLI, because scripts of 0.5.0 rely on it; and the reason `host_unreachable` in its JSON, because a reload's "the handler dropped the request" lacks it.
- **Tests:** `test_call_is_repeated_while_its_host_restarts`, `test_revert_is_repeated_if_its_host_fails_before_the_first_write`.
