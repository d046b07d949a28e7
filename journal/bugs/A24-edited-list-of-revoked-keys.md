# A24: a `revoked-keys` file with CRLF line ends revoked nothing

- **Found by** an independent model tester.
- **Symptom:** a client whose directory had been converted to CRLF sent its request to a server with a revoked key.
- **Cause:** each line was taken as a key id, unchecked, with its carriage return.
- **Fix:** white space, case, `#` comments and a byte order mark are ignored. Any other text that is no key id is an error that names the file.
- **Tests:** both of `RevokedKeysTest`, which fail with the fix reverted.

## G240: the first fix stopped a host's guests

An independent model tester added a comment to the file, which 0.5.0 had ignored, and reloaded the daemon. The new process could not connect to etcd.
Comments are now permitted, and the check before a start or reload reads the file (`test_reload_with_an_invalid_list_of_revoked_keys_is_refused`).
With that change reverted, this test and `EditedFileHasTheSameKeys` fail.
