# Errors have a typed reason and an outcome

**Problem.** A design review found four places that branched on remora's own error text, among them the decision to resend a command.
A search found three more: the certificate probe, the hint after a failure of `qemu-img`, and the fleet benchmark. `kAborted` meant
"overtaken", "fenced", "retry soon" and "the source has released", which permits a takeover. The handover service had to rewrite the
other meanings, and any new `kAborted` on that path would have been false proof.

**Decision.** Both are payloads of `absl::Status`, and failure frames carry them ([format](../docs/wire-format.md#errors)).

| Form of a reason | Result |
|---|---|
| One enum, in a header or a `.proto` | Each new value recompiles every user, and concurrent changes collide on its number. Not built. |
| Numeric constants beside their producers | No recompilation, but the numbers still collide. Not built. |
| Named constants beside their producers | Chosen. The name is on the wire, and the `lint` stage rejects a duplicate. It allocates, so the data path's frequent errors have none. |

Only the meanings of `kAborted` that a caller takes as proof got reasons (`src/rpc/peer_errors.h`). The rest keep the CLI's documented
meaning, "overtaken by another command", after which the caller reads the record again.

## The outcome

- **It has three values.** With two, every existing error would have claimed "not applied" without proof, or "unknown", after which
  the client does not resend even on "not the leader".
- **"Not applied" crosses one hop.** Handlers return the errors of their own calls. A leader that has written to etcd and is then
  refused by a host would otherwise tell the client that nothing has happened. Only the relay and a daemon's router state it again.
  For the same reason, the client drops it if an earlier attempt may have been applied.
- **"No handler has answered" is neither.** The client resends after such a failure within 1 s, but never after a leader's report of
  an unknown outcome. As a reason, it would have travelled: a leader's failed call to a host would have looked like the client's own.
  So it is a local payload, and the relay passes it on as a rejection frame.

**Trap.** `absl::Status(code, message)` drops payloads, whereas the matched text survived any wrapping. `set_message` keeps them.

**What still reads text.** etcd reports an existing user, and RocksDB a lack of descriptors, only in a message. Each is converted in
one place. The simulated operator follows a store's advice by reading it, as a person would.
