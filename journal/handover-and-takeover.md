# Hand over through the stream; take over through etcd

## Problem

The owner changes inside the VM's pause, which storage may lengthen by at most 50 ms. Local reads
need a lease, and waiting for a 1 s lease to expire is twenty times too slow.

## Options

| Option | Why not |
|---|---|
| Two writers during migration (DRBD, Longhorn) | Leaves exclusion to the hypervisor. |
| Every change of owner is a takeover | 1.1 s for the lease. |
| The source stops, then swaps the record in etcd | Puts etcd's fsync and its outages inside the pause. |
| The source commits a `release` record to the members; etcd follows later | Chosen. It costs one replicated write. |

## Rules that the first design lacked

- **A claim records that it is forced.** Otherwise a claimant that restarts finds the old release and
  revives the attachment that `--force` ended, and a successor could claim over the operator. Every
  `attach` is forced in this sense: the epoch before it may have ended with a detach's release, which
  would otherwise detach the new attachment at once.
- **An abort never takes over on a timeout.** Its claim would overwrite the attachment and win even
  if the destination had written. It claims only when the source says that it has released.
- **A restarted destination renews its preparation.** The source either binds it to the new boot or
  answers that it has already released, and then the destination takes over. The alternative, a source
  that takes over when the record stays unchanged for a while, races with a healthy destination at the
  end of an etcd outage and stalls its guest for 1.1 s.
- **The release is answered once.** A duplicate request learns only that the release happened. So no
  retry can open the reserved epoch twice.
- **A damaged tail counts as a missing reply.** The takeover then chooses the end from the other
  members, since any sufficient set of replies is a valid seal. Waiting for the record would block the
  volume for good on a write that was never acknowledged.
- **Requests outlive the epoch.** After a fenced attachment takes the volume back, records up to the
  new end are its own and complete. Writing them all again would let a reader see an overwritten
  value return.

## A stricter removal rule

The first design removes a spare or an incoming member when the invariant holds without it, per
sequence and chunk. The implementation requires three other complete full members for every removal.
It is one rule instead of two, and the weaker one gains little: when a full member is dead, the
others cannot show three copies without it in either case.

## Commands that arrive late

The [audit of 0.2.0](promise-audit.md) saw a stopped leader's `migrate` arrive after its retry and a later
abort, and take the volume from its guest.

| A request names | Verdict |
|---|---|
| A deadline | Needs synchronised clocks. |
| The epoch that the leader saw | An abort before the switchover does not change it. |
| The record's revision | Every change of members would refuse a command inside its pause. |
| The epoch and the prepared successor (chosen) | Misses only a preparation that was made and cancelled after an unprepared request. |

The client repeats a refused command, not the leader, because only the client knows that someone still waits.

Two mistakes. A switchover right after its preparation named no successor, because the leader's cache
lagged, and so needed etcd; the leader now rereads the record before it reports a preparation. And a
claim that met a newer epoch first became an unforced attach. That advised `--force` to someone who had
given it, and still attached a volume that had since been detached; it now fails and is repeated.

### Limits, and commands that reach the placement service late

A late resize is harmless, because sizes only grow. A late change of limits did undo a later one. Comparing
the observed limits would miss a later command that restores or keeps the old value, so the record has a
`limits_version`, which even a command that changes nothing increments.

The ownership check does not help if the request is late on its way to the placement service, which then
decides it from a current record. In the simulator, a `migrate` that waited in a paused leader's socket moved
the volume after its client had reported a failure.

| Option | Verdict |
|---|---|
| A wall-clock deadline in each request | Clock skew would refuse every command, and earlier clients send none. |
| A token from the service in each request | One more round trip in a migration's pause. |
| Check that the client is still connected | The close arrives after the request, and `migrate` acts at once. |
| Close a connection that was idle for 4.5 s, before reading from it | Chosen. A client gives up after 5 s of silence, sends keepalives until then, and a new connection needs a handshake. The wire format is unchanged. |

A leader that is paused between two steps of a command still continues it.

The ownership check made two races fail needlessly. A restart of the owner raises the epoch, so a `detach` was
refused; the service now repeats it while the attachment's id is the same, which the client does not know. It
does so for 3 s, within which the client still waits. An abort took every refusal for a
switchover; it now compares the attachment and the successor.
