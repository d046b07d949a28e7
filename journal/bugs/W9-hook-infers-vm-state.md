# W9, W10, W11: the libvirt hook detached a running VM's disk

**Found by** independent model testers of guests (W9, W10) and of guards (W11).

| Bug | The hook took | For |
|---|---|---|
| W9 | No connection, as of an idle NBD client after a daemon's crash | A destination without a VM |
| W10 | 3 s of silence | A source without a VM |
| W11 | Any refusal of an abort, such as that of a host in maintenance | A destination that has written |

**Fix.** Each host reports whether QEMU locks the domain's pid file, and the owner whether it has written since
the migration. The hook detaches only after a write to one of the domain's volumes, or after the other
host has answered that it has no VM. Otherwise it leaves the volume, and repeats the release in the background.

**Cost.** A domain that has written nothing since its migration keeps its volumes attached after it stops, for as
long as that source is down or runs 0.4.0. `test_former_source_may_be_down_when_the_domain_stops` required the
detach on silence. It now requires it at once after a write, and otherwise when the source is back.

**Remains.** A source's requests to a volume that has switched over fail until it has returned.

**Tests.** Those marked W9 and W10 in `tests/integration/test_libvirt_hook_faults.py`.

**More tests:** `test_forced_detach_lets_a_domain_start_while_its_former_source_is_down`,
`test_volumes_move_to_a_running_domain_without_a_connection`, `test_unwritten_volume_returns_once_its_source_answers`,
`test_grant_waits_while_a_source_can_resume`.
