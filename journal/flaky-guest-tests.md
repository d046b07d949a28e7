# Races in the tests with real guests

| Test | Cause | Evidence | Change |
|---|---|---|---|
| `test_added_volume_migrates_at_once_and_is_removed` | It called the guest agent right after each migration. libvirt waits only 5 s for the first reply on a connection. | It fails if QEMU stalls for 8 s after the migration. | It calls `wait_for_agent()`, as the other tests do. |
| The PostgreSQL tests | They forbid any `ERROR` in the server's log. The server logs one when it cancels an autovacuum task whose lock delays `pg_amcheck` or pgbench's setup for 1 s. | `verify_storage()` fails if it starts during a slow autovacuum. | That one message is allowed. |
| `test_nbd_domain_pauses_at_a_crash_and_keeps_its_writes` | The agent had 2 s to answer before the guest's read paused the domain. | From reading. | The guest reads in a loop that starts before the crash. |

## `virsh define` did not return

One CI run failed because `virsh define` on an idle libvirtd took over 120 s. No hook runs for that command.

A loop of definitions showed that each took 10 s on a loaded machine, and libvirtd's debug log showed why: it started QEMU 24 times for each.
`/dev/kvm` had mode 0600. libvirt's probe keeps `CAP_DAC_OVERRIDE`, so it found KVM. The validation of the cached result runs without that capability, found none, and probed again at each lookup.
`libvirt_host.sh` now hides a `/dev/kvm` that QEMU's user cannot open. A daemon then probes twice in its life, and a definition takes 0.04 s.

**The hang itself is inferred.** It did not recur in 126 definitions with about 3,000 probes, nor in 7,400 starts of QEMU with a probe's arguments. But the probes took over 99% of the command's time.
My first guesses, a deadlock in GLib's allocator after libvirtd's `fork()` and a lost wake-up in `virsh`, had no evidence.

Each libvirtd also asked the machine's DNS server for its own name, several times in a migration. The private `/etc/hosts` now has that name.
| `test_guest_is_intact` | The relay's thread kills the daemon after it has forwarded a message. The guest could start meanwhile, and the kill then followed the test's final restart, so the guest had no disk. | It failed once with random delays before commands, and again with 3 s before each kill. | The final restart waits for the current step. |
