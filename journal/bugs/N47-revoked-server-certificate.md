# N47: commands accepted a revoked server certificate

- **Found by:** model developers, who documented it.
- **Symptom:** Commands used a placement service whose certificate was revoked.
- **Cause:** Revocations were only in etcd, which clients cannot read.
- **Fix:** `cluster revoke` writes `certificates/revoked-keys`. `issue`, `export`, `join` and `install` merge
  it into their target, and every command's TLS network loads it.
- **Cost:** One file read for each command that uses TLS.
- **Test:** `test_commands_refuse_a_revoked_server_certificate`.
- **Second fix:** Nothing checked etcd's own certificate. Daemons and commands now read that file in each handshake with
  etcd, and `revoke --superseded` is refused while a member presents the superseded certificate
  (`test_revoked_certificate_of_etcd_is_refused`).
- **Open:** A client or machine that was not updated still accepts the server
  (`test_client_without_an_update_refuses_a_revoked_server_certificate`). No fix exists with an offline authority: a
  server that holds the key can send exactly what it sent before the revocation, and the client hears from nobody else.
  Only short-lived signatures would expire, and they need an online signer. A daemon that stops when its own key is
  revoked would pass the test, but not protect against a leaked key.

The remainder is part of the contract: see the [review of the limits](../contract-limits.md).

**More tests:** `test_revoked_server_executes_no_command_of_a_client_without_an_update`.

**Short-lived proofs** were proposed again by a model reviewer, and not built. The authority's key is offline, so the signers would be hosts. A client cannot tell a revoked
host's signature either, so it needs several, and a placement service that reaches fewer hosts could then not even answer `status`. Clients would also have to accept a server of 0.5.0, which sends no proof, and
a revoked server can claim to be one. The expected failure `test_client_without_an_update_refuses_a_revoked_server_certificate` shows the bug.

**Why no fix keeps compatibility with 0.5.0.** Take a client with an unchanged directory, and two clusters. In the first, the server's key is valid, the server runs 0.5.0, and the client reaches only that server, which is
all that `volume list` requires today. In the second, the key is revoked, and its holder sends the same bytes. The client has the same files, clock and input in both, so it accepts both or neither.
It must accept the first. Any fix therefore makes commands depend on a second party or on a proof that 0.5.0 lacks, and refuses clients that work today.
