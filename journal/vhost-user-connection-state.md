# A vhost-user connection that outlasts any crash

## Problem

At a disconnection QEMU discards its dirty log and continues the migration, so the guest can run with stale memory. The first
[keeper](bugs/L13-connection-keeper.md) got a copy of a connection 2 ms after its last message, and only for migrating or paused guests. That left:

| Case | Result |
|---|---|
| L13: a crash within those 2 ms, or of both processes | Stale memory |
| G16: a running guest is suspended during the outage | A save that cannot be restored |
| G59: a running guest is fenced during the outage | Its requests wait for ever |
| L55, L65: the owner serves before the client reconnects | A write takes effect twice |

The L13 report argued that no design closes the window, because receiving, answering and saving are separate system calls.

## Options

| Option | Result |
|---|---|
| Save after each message | Only shortens the window. |
| The keeper owns the socket, and relays each message | Not built. It moves the problem: the keeper's own crash then disconnects every guest, and its upgrade needs a state transfer. Each reply in the pause waits for two more wake-ups. |
| `splice()` each reply from a shared pipe | Not built. It is atomic, but cannot carry a descriptor. |
| **Keep the state in shared memory, consistent at every instruction** | Chosen. |

`recvmmsg()` and `sendmmsg()` store their byte counts in the caller's memory before they return. If that memory is shared, the
transfer and its record are one step for SIGKILL, which refutes the argument. The rest follows from that:

- **Descriptors** are peeked, appended to a socket's receive queue, and only then consumed. A peek reads them back any number of times.
- **A message** is handled again unless its whole reply was sent. After the reply it must not be: the guest may have freed the ring.
- **Ownership** is a robust mutex, for the store and for each connection. A killed process's threads exit at different times.
- **No process has private state.** The keeper, systemd's descriptor store and the next daemon are equal holders of one descriptor.
  A killed keeper is just started again, and an upgrade starts a new one.

This deleted the save timer, the decision which connections to keep, the files `ID.kept`, the detection of an unread restart state, and
the vhost-user part of that state. Their readers remain, for the upgrade from 0.4.1.

## Measurements

A Python client stopped and started all rings on one connection, against 0.4.1 and this design in turn. Each figure is the range of
three medians of 300 cycles, on three cores at a load average of 14 to 24. A migration's pause has one stop and one start.

| Queues | Messages | 0.4.1 | Now | Worst p99, before and now |
|---|---|---|---|---|
| 2 | 20 | 0.65 to 0.68 ms | 0.90 to 0.98 ms | 2.8 and 2.6 ms |
| 16 | 132 | 2.1 to 2.5 ms | 3.5 to 4.2 ms | 5.4 and 6.5 ms |

So a message costs about 12 µs more. A request costs no further system call.

From SIGKILL to the keeper's first reply, after the daemon had accessed 2 GiB of guest memory, in three runs:

| Detection | First reply | The daemon's exit |
|---|---|---|
| A socket's hang-up (0.4.1) | 137 to 161 ms | The same |
| The robust mutex, polled every 20 ms | 10 to 19 ms | 151 to 176 ms |

Linux unlocks robust mutexes before it frees page tables. A next daemon could take the connections that early too. It still waits for the
dead one's store locks and listening sockets, and systemd for its exit.

## What running guests needed

- **Requests that completed out of order.** The keeper used to answer such a stop with an index that QEMU refuses to load, which would
  have kept G16 for busy guests. It now writes the unfinished heads into the consumed elements of the available ring, so the ring alone describes them.
- **A kill between a store and its dirty bit.** The used index can be visible on the source and missing from the log. Each stop logs the used ring again.
- **Committed blocks (L55).** The review proposed sequence numbers. They are unnecessary: a block that no read could return may be written
  twice unnoticed, and reads wait for the repetition. So each commit of a write of several records extends a range in shared memory.
- **The attachment's state** is saved at each event of its state machine, before the effects.
- **A daemon without etcd** has the connections but no attachment. After 5 s one of its threads answers as the keeper does.

## Wrong guesses

- "A peek returns the descriptors of the bytes that it returns." On a stream socket it also returns those of the next message, and every
  ring start failed with three descriptors for one. `MSG_CTRUNC` of the consuming call now says whether they belong.
- "The keeper's listening socket can be part of the store." systemd's copy would keep it open without a keeper, and a daemon would wait on it for ever.
- "The attachment's state need only be as new as what the guest has observed." It was saved with each message and at the first completion after it.
  An independent model tester kept a guest idle after an abort. A later crash restored the request for that abort, which then undid another migration.

## What remains

[guarantees.md](../docs/guarantees.md#connections-and-repeated-writes) states these as limits.

| Limit | Attempt to refute it |
|---|---|
| Every holder ends | With systemd that needs a stopped unit and a killed keeper. QEMU can be made a holder, by a descriptor in a reply, but it returns none. It would block for ever at its next message, so every such migration would lose its guest. Today most recover, by a reconnection or a refusal. |
| An NBD client resends a write | The bytes equal those of a new write, which must take effect. The unanswered write and the resent one are two operations, and that history is linearizable. |
| A crash closes NBD connections (G16) | The same method applies, but every payload and reply would have to be in shared memory, with a record for each request. That is a new data path, for clients that cannot set `reconnect-delay`. They get an error or a pause, and no wrong data. |
| A paused guest's unanswered write can be seen twice | Only through a second connection. Completing it would change the memory of a guest that may be saved already, and blocking the reads has no bound. |

## Tests

`ConnectionCrashTest` kills a traced server after each of the 231 system calls of a boot and migration, and at a random instruction after each. A keeper or
a daemon continues, and the memory that the dirty log yields must equal the source's. `tests/qemu/test_control_message_crashes.py` kills and starts the daemon
at QEMU's own messages. `tests/integration/test_upgrade_connections.py` takes connections from 0.4.1's daemon and keeper. A mock stands in for systemd.

In three further runs, 400 daemons in a row were killed within 0.5 s of their start, under two checked loads and a client that restarted its ring
54,000 to 87,000 times. No connection closed.
