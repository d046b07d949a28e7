# A failed command must not act later

A paused placement service resumed a `detach` that its client had given up, and fenced a guest that had started since.
Naming the observed epoch in each command did not cover that: the service read the record after it resumed.

| Option | Verdict |
|---|---|
| The client names the epoch | Needs a read before each command, which doubles an unprepared pause, and changes every client. |
| Cancel when the client disconnects | A paused process sees the disconnection too late, and a host never does. |
| **A deadline that every step checks** | Chosen. It is 4.5 s after the command was sent, before its client gives up. |

Clocks of different machines are not compared. A host reports its own clock, and the service states the deadline in
that clock. A host begins no claim after it, and resends none.

A review found one more path: an owner that could not reach etcd resent the swap of a preparation without a limit, so
a failed `abort-migration` took the volume back later. A preparation that is recorded after its deadline is cancelled.

What remains: a change that began before the deadline finishes, although its command may have timed out.

[Tokens](command-tokens.md) have since made a sent swap revocable.
