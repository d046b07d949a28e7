# W38, W41, W42: the libvirt hook's release

**Found by** an independent model tester of clients.

| Bug | Symptom | Cause | Fix |
|---|---|---|---|
| W38 | A daemon's restart during an abort detached the source's disk | A transient error was taken for a write, as in W11 | [That of W11](W9-hook-infers-vm-state.md) |
| W41 | A domain that stopped while its daemon was down kept its volumes | Nothing repeated the release | [That of L14](L14-unfinished-libvirt-migration.md) |
| W42 | A fenced domain's stop detached a later attachment on its host | The hook compared hosts | It compares the attachment that the domain's link names |

**Tests.** Those marked W41 and W42 in `tests/integration/test_libvirt_hook_faults.py`.

**More tests:** `test_stop_during_an_outage_of_the_daemon_detaches_afterwards`, `test_fenced_domain_leaves_a_later_attachment_on_its_host`.
