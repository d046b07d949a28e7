# Revoking a swap that was sent

[Deadlines](command-deadlines.md) stop a host from sending a swap, but the network can deliver a sent one at any time. A failed
`attach --force` then fenced a running guest ([W96](bugs/W96-delayed-claim.md)). An owner also gave up on such a swap after one
read, and kept an outdated record: a repeated resize succeeded without reaching the guest (W101), and an abort succeeded without
removing the preparation (W102). Three commands had a repair of their own.

| Option | Verdict |
|---|---|
| Sequence numbers | They order commands, but do not cancel one that has no successor. |
| Rewrite the record after a failure | A crashed leader rewrites nothing, and a fence does not know the claim's volume. |
| One barrier key, rewritten after any failure | No write for a success, but in an evacuation each failure revokes all concurrent commands. |
| A key per volume, under the leader's lease | A leased put cannot be batched, and a restarted leader's old lease lasts 3 s into the next term. |
| Slots with known revisions, revoked by a put | No write for a success, but etcd refuses the revocation under a space alarm. |
| **Slots granted by a put and revoked by a delete, plus the leader key's revision** | Chosen. It needs no cleanup. |

Only the last was built. At first every call had a grant of its own, which took a simulated preparation from under 400 ms to 403 ms at a
200 ms round trip to etcd. A call that succeeds now leaves its token to the next one, so only a failure or more concurrency costs a write.

- The leader revokes at the deadline, before it reports a failure, and when a later command finds that the client has gone.
  If etcd does not confirm that, the outcome is unknown, and later commands wait for the revocation.
- `RecordWriter` cancels an expired swap instead of reading past it, by deleting the token. An unchanged rewrite of the record
  would also do, but from a claimant it would outdate the real owner's revision. A member's removal has no token, and uses the rewrite.
- A resize or limit that etcd already shows still asks the guest's owner, so it now fails while that host is down.
- A switchover has no token, because its pause must not include etcd. A destination that has to take over refuses the first
  attempt, and the leader's second one has a token.
- A creation and a change of maintenance had none at first, because a late one takes nothing from anybody. But an operator who has
  checked that a failed command had no effect was then wrong, so they have tokens too.

## The deadline comes from the client

A deadline that counts from the request's arrival is extended by the request's delay ([W100](bugs/W100-request-accepted-after-a-pause.md)).
Closing idle connections left up to 4.5 s of that, and all of it on a connection that was accepted late. Each reply of the service
now carries its clock, and a command states its deadline on that clock. A client without a reading first sends a keepalive. The
relay and the search for the leader already supply one, so only a client with a single TLS endpoint pays a round trip.

## What no design removes

**An outcome is unknown while etcd is silent.** A swap and its revocation are both in flight, and etcd may apply either first. A
confirming second swap only moves the race to that swap. The alternative is a command that never returns.

**A request for the release cannot be withdrawn ([W74](bugs/W74-release-after-a-short-partition.md)).** However many confirmations the
source asks for, the destination's client can exit just after the last. Nor can the volume return by itself: the client's exit may
equally follow the commit of its write, and the source's guest is then stale. So the first write is the decision, and
`abort-migration` undoes it if nothing was written.

## What was kept on purpose

**A second unprepared migration waits until etcd has recorded the first ([P5](bugs/P5-second-unprepared-migration.md)).** This is a
delay, not a wrong answer, and a trade-off rather than an impossibility. A claim must outrank every epoch that can have opened
without etcd, so any finite reserve only moves the wait to a later migration. Two-part epochs would lift that bound. But a member's
record that is more than one handover ahead of etcd's is how a takeover recognizes an etcd that has lost data, and with an unbounded
chain it proves nothing. That check is worth more than two switchovers of one volume within one etcd write, which no hypervisor issues:
its preparation already waits for etcd.

## An idle token while the leader key is vacant

An integration test failed once under load: the first command after a recovery reported "the command expired before it reached etcd".
My first guess was that the new etcd had given the leader key its former revision, but revisions include the generation.
An instance continues to lead while its key is vacant, after an outage of etcd or a recovery. A new grant waits for the key's claim,
but an idle token still matched the key's last known revision, and was used although it had ended. It is now reused only under a current lease.
