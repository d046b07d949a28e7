# A test that blocked CI for 32 minutes

One integration test of 0.4.1 blocked in `nbd_pread`. The report did not name it, but its cluster had three hosts, with host1 stopped.

**Why the timeout failed.** pytest-timeout raises from a SIGALRM handler, which Python runs only when the C call returns, and libnbd 1.14
repeats `poll` after a signal. With a timeout of 8 s and a daemon paused for 14 s, a test failed after 15 s.

| Option | Result |
|---|---|
| pytest-timeout's `thread` method | It ends the worker with `os._exit`, which leaves the cluster running. |
| A watchdog that shuts the socket down | The call would raise `nbd.Error`, which tests of fencing expect. |
| `NbdHandle`: each blocking call is an asynchronous one with a deadline | Chosen. It raises `TimeoutError`, and a test checks that no other handle is created. |

**Which test.** We ran the 146 tests with three hosts, and logged each read that began while a daemon was not running. Three had host1 stopped or paused.

| Guess | Runs on 0.4.1 | Blocked |
|---|---|---|
| The salvage test: the read lease expires while host1 is paused | 48, with varied delays | 0 |
| The two tests of N2, whose helper rolls two members back; unchanged, on two busy cores | 90 | 0 |
| The same, where host1 stops so slowly that it answers the seal | 40 | 0 |
| The same on all cores, ten at once, with a delay before host1 stops | 90 | 6 |

The delay was meant to let a watermark reach etcd late. That guess was wrong too: runs blocked with short and long delays alike.

**Cause.** In the blocked runs the takeover had sealed, but never served, and `status` said that fewer than three hosts accept writes. So it was
copying an adopted record: the disk images had been taken while the last write was still in both members' tails. That copy needs three hosts.
In two runs we then started host1, and the read completed at once. The product was right to wait, and the test was wrong to expect a read from two of three hosts.

We could not explain why the reported run continued when a debugger attached, or why it then reported no failure.
