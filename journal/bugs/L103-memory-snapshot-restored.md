# L103: a memory snapshot is restored over later writes of its instance

**Found by** an independent model tester of guests.

**Symptom.** `virsh restore` accepted the image of `snapshot-create-as --memspec` after the same instance had written on. The guest corrupted its file systems.

**Cause.** The check compared the volume's last writer with the attachment in the image's metadata. It assumed that an image is its instance's last state, which holds only for a save.

**Fix.** A background process of the hook sees the snapshot's job in libvirt's status file. It gives each attachment a random `memory_snapshot_id`, first in etcd and then in the live
XML, which libvirt lets change only after the job. The last writer is the attachment's id XOR that one. So every earlier image is refused, and a later save is accepted.
If etcd was unreachable, the release records the id before it detaches. If the process has just started or was delayed, any domain that has been resumed may have had a snapshot, and gets a new id.

| Rejected | Why |
|---|---|
| Telling the images apart | libvirt writes the same XML into both, and runs no hook for either. |
| The last write's sequence in the metadata | The XML cannot change during the job. |
| Accepting only an instance that a release has seen end in a save | A save during a shutdown of the whole cluster could not be restored. |
| The daemon checks the status file before each write | It closes the window below, but costs each write a system call, and the writes after a snapshot would wait for etcd. |
| inotify | A user has 128 instances. |

**Cost.** Two more processes for each domain, one of which calls `stat` 50 times a second. A snapshot with `--halt`, or without a later write, needs `skip_restore_check` too.

**What remains.** The snapshot is missed if the process was killed and not restarted, or the host fails before etcd has the id.

**Tests.** The three with `memory_snapshot` in their name in `tests/qemu/test_libvirt_instances.py`.

**Later.** That fix lost its id in four more ways, and was replaced: see [the proof of a save](../proof-of-a-save.md).
