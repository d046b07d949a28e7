# W100: a paused service ran a command whose client had given up

- **Found by** the simulator, seed 69848, which is its only test. A real client sends its request only once the service has answered its
  TLS handshake, so the real window is shorter.
- **Cause:** the service accepted the connection after its pause, so the connection's timeout and the command's deadline both began then.
- **Fix:** a command also expires when its connection closes.
- **Limit:** a partition that delivers the request and withholds the close defeats that.

**Closed** by [command tokens and client deadlines](../command-tokens.md).

**More tests:** `MaintenanceDoesNotChangeAfterTheReply`.
