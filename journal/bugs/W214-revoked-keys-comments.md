# W214: `cluster revoke` deleted the comments of `revoked-keys`

- **Found by** an independent model tester of the operator's tools. The rest of G240.
- **Symptom:** after a revocation, the file had all its keys, but no comments. `cluster install` calls the same function.
- **Cause:** `add_revoked_keys` rewrote the file from the parsed set.
- **Fix:** it appends the missing ids to the file's text, after a newline if the last line lacks one. The new lines end in LF, also in a file with CRLF, because 0.5.0 matches no id that ends in CR.
- **Test:** `RevokedKeysTest.AdditionKeepsTheExistingText`.
