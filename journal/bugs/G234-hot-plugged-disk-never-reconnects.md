# G234: a hot-plugged vhost-user disk never reconnects (open)

**Found by** an independent model tester, on the real programs. 0.5.0 has it too.

**Symptom.** After the daemon and its keeper were both killed, without a descriptor store, the requests of a hot-plugged disk waited without end.
The disks from the domain's start reconnected.

**Cause.** libvirt 9.0 keeps `<reconnect enabled='yes' timeout='1'/>` in the live XML, but sends `chardev-add` with `"reconnect":0`, as its monitor log shows.
Later source passes the Unix socket's timeout. The first release that does so is not determined.

**Attempts,** on QEMU 7.2:

| Attempt | Result |
|---|---|
| `chardev-change` with `reconnect=1`, while connected and after the disconnection | `Chardev user does not support chardev hotswap` |
| `qom-set` | The character device has only the properties `type`, `connected` and `addr`. |
| `chardev-remove`, to add it again | `Chardev ... is busy` |
| A hot-plug through the monitor | Not tried. libvirt would not know the disk, so the domain could not migrate. |

**Remedy.** A new QEMU gets the option on its command line. With eight writers waiting on the disconnected disk, two live migrations and a
`managedsave` with a start each completed the requests without an error, and the disk reconnected after a second kill.
`docs/qemu.md` prescribes the migration, whose refusal leaves the guest running.

**Test.** `test_plugged_disk_reconnects` is an expected failure.
