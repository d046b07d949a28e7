# N47: commands accepted a revoked server certificate

- **Found by:** the developers, who documented it.
- **Symptom:** Commands used a placement service whose certificate was revoked.
- **Cause:** Revocations were only in etcd, which clients cannot read.
- **Fix:** `cluster revoke` writes `certificates/revoked-keys`. `issue`, `export`, `join` and `install` merge
  it into their target, and every command's TLS network loads it.
- **Cost:** One file read for each command that uses TLS.
- **Test:** `test_commands_refuse_a_revoked_server_certificate`.
- **Open:** A client that was not updated still accepts the server
  (`test_client_without_an_update_refuses_a_revoked_server_certificate`). No client checks etcd's certificate.
