# A24: a `revoked-keys` file with CRLF line ends revoked nothing

- **Found by** an independent model tester.
- **Symptom:** a client whose directory had been converted to CRLF sent its request to a server with a revoked key.
- **Cause:** each line was taken as a key id, unchecked, with its carriage return.
- **Fix:** white space, case and a byte order mark are ignored. Any other text that is no key id is an error that names the file.
- **Tests:** `RevokedKeysTest`.
