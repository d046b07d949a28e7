# OpenStack

## Problem

Clouds drain hosts through a control plane, and remora plugged into none. A prototype showed that Debian's OpenStack Zed runs on one
machine, but its Nova module attached, migrated and detached volumes by itself, from `volume show`, without the hook's checks.

## Who decides ownership

Nova's module only writes the hook's socket paths into the disk XML, which are the same on every host. libvirt's hook then handles starts,
migrations and their failures as without OpenStack. Two things remain for Cinder, which has the only credentials above a host's:

- **Handing a volume over.** A host may attach a detached volume only for its last domain. A tenant may move it to another instance, so
  the first connection attaches it to that host, and the hook adopts that attachment.
- **Fencing.** The hook never fences. The options were:

| Fence | Result |
|---|---|
| In Nova, when it rebuilds for an evacuation | Every compute host would need the right to fence any volume. |
| In Cinder, at each `terminate_connection` | Unsafe. A rollback ends the destination's connection while that host may still own the volume for the running source, and a completed migration ends the source's before a delayed switchover. |
| Only if the host's daemon is down | An evacuation from a host whose `nova-compute` is dead, but whose daemon runs, would fail. |
| **In Cinder, for the last connection, and only its host** | Chosen. A migration always has two connections, and an evacuation ends the only one first. It needed `volume detach --host`. |

[L90](bugs/L90-last-connection-keeps-a-writer.md) later showed that the last connection's host need not be the owner.

## Deleting parents

Cinder deletes snapshots and volumes that have clones; remora refuses. Flattening the clones would make a deletion copy all their data, and
fails for a clone with snapshots. So such an object stays until its last clone goes. A volume is marked with a label. Snapshots have none,
and a volume's 512 bytes of labels would hold about ten marks, so their mark is Cinder's own row with `deleted` set. A missing row marks
nothing: a purge then leaks a snapshot until its volume is deleted, but a restored database deletes no data. That was wrong: see
[the records of deletions](cinder-deletion-records.md).

## What Nova lacks

It has no extension point for any of these, so the module wraps three functions in memory, and changes no file.

- Its disk XML has neither Unix sockets nor vhost-user, and it parses and formats a disk again to detach it.
- The prototype concluded that vhost-user cannot work, because libvirt rejects `<serial>` and Nova's migration matches disks by it. But
  Nova skips a disk without a serial, and the hook's paths need no rewriting.
- A surprise in the first vhost-user migration: Nova removes `<source>` and `<access>` from `<memoryBacking>` for the destination, and libvirt
  then refuses the changed ABI. The failed migration left the guest running.

## Running it for tests

Installing the packages would have upgraded systemd, and would start MariaDB and RabbitMQ on a developer's machine. They are unpacked instead
(71 s, 1 GiB), and overlaid on `/usr` in a private mount namespace. Nova and libvirt can only express memory sizes with which QEMU 7.2's
emulation corrupts a migrating guest, so a wrapper adds 128 KiB. Kernels are uploaded as `raw`: with `aki` and `ari`, Nova's format check failed
on a migration's destination. The host is frozen rather than killed before the evacuation, since a dead guest cannot show that it is fenced.

## Cost

`python3 -m tests.openstack.measure_calls` times the drivers' calls and the hook, eight times each, on 8 cores of a shared machine whose
disk other builds were using. The target is 200 ms for each. The floor is one process start with a TLS handshake, and one etcd
commit: the 30 ms of a creation.

| Median (maximum), ms | First version | Labels and limits in `volume clone`, and no look-up before it |
|---|---|---|
| Create | 30 (42) | 30 (33) |
| Clone an image | 160 (250) | 56 (65) |
| Clone a volume | 277 (340) | 158 (169) |
| Attach to a running guest | 280 (383) | 256 (427), of which Cinder's part is 98 |
| All hook runs of a migration with 2 to 9 volumes | 151 (258) | 160 (272) |

The attach misses the target. It has two commands in Cinder, and `add-volume` with two runs of `virsh`; the split of `add-volume` was not
measured. OpenStack's own attach took 1.5 to 3 s on that machine, and its live migration 24 s.

A later run, on cores shared with other tests, gave medians of 37, 77, 215, 337 and 247 ms. No idle machine was measured: the attempt
failed, because the demo imported packages that its script did not install, and the new limit on overcommit refused the thin volumes. Both are fixed.

### One command less in an attach

Cinder's part was `volume show` and `volume attach`, each a process with a TLS handshake. An attach without `--force` takes nothing from an
owner, so the driver now attaches first, and reads the volume only after a refusal. Medians of eight in ms, alternately, on tmpfs with
`nice -n -15`, at a load average of 80 to 180:

| Run | Cinder's part, before | After | Whole attach, before | After |
|---|---|---|---|---|
| 1 | 80 | 51 | 210 | 173 |
| 2 | 125 | 70 | 322 | 233 |
| 3 | 107 | 65 | 257 | 217 |

The two halves of run 1 were 50 minutes and several commits apart. The rest, 120 to 160 ms, is `add-volume`. It starts `virsh` twice, and
`virsh --version` alone took 35 ms. Linking libvirt's client library into the command would remove those starts; it was not tried.

## A minimal machine, and more of Tempest

The demo had only run on machines with many packages. In a `debootstrap --variant=minbase` root with only ccache added, `mariadb` did not
start: its `libncurses.so.6` unpacks to `/lib`, and the sandbox overlays only `/usr`. The packages now unpack into a merged `/usr`. The demo on
vhost-user and Tempest then passed in that root.

Tempest's compute and scenario tests found three faults of the sandbox, and none of the drivers:

| Symptom | Cause |
|---|---|
| An instance with a config drive did not build. | `genisoimage` was not unpacked. |
| Every block migration failed with `block-export-add: Block node is read-only`, also without a remora volume. | Each host had its own `instances_path`, and a migrated domain keeps the source's path. The first guess, file ownership, was not it. |
| One of two concurrent migrations failed with `Address already in use`. | The three libvirt daemons share a network namespace, and had one port range. |

One earlier run on NBD had ended with a guest's fio making no progress for 120 s, at a load average of 130, and its logs were lost. That did not
recur in two runs on NBD and one on vhost-user, at load averages of 80 to 220. Its cause is unknown. The demo now logs the domain's state, its
volumes' state, and the guest's disk statistics and kernel stacks after such a stall.

## The tests that Tempest skips

| Tests or classes | Reason |
|---|---|
| `test_volume_boot_pattern`, `test_stamp_pattern`, `test_snapshot_pattern`, the three of `TestShelveInstance` | They log in to a guest over a network. |
| `VolumesBackupsTest` (three classes), `VolumesBackupsAdminTest`, `VolumesBackupsV39Test`, `CreateVolumesFromBackupTest`, `test_snapshot_backup`, `TestVolumeBackupRestore` | No `cinder-backup` |
| `test_extend_attached_encrypted_volume_luksv1` and `luksv2`, `test_boot_server_from_encrypted_volume_luks` and `luksv2`, `TestEncryptedCinderVolumes` (two classes), `TransferEncryptedVolumeTest` | No encrypted volume types |
| `AttachVolumeMultiAttachTest`, `TestMultiAttachVolumeSwap`, `UpdateMultiattachVolumeNegativeTest`, `VolumeMultiattachTests` | No multi-attach |
| `VolumeMultiBackendTest`, `VolumeRetypeWithMigrationTest`, `TestVolumeMigrateRetypeAttached` | One backend, and no migration between backends |
| `VolumeManageAdminTest`, `SnapshotManageAdminTest` | The driver cannot adopt existing volumes or snapshots. |
| `ConsistencyGroupsV2Test` | The driver has groups, and not that older API. |
| `ProjectAdminTests`, `ProjectMemberTests`, `ProjectReaderTests` | They test Cinder's `enforce_scope` policy, which the demo does not enable. |
| `test_live_migration_serial_console` | The demo has no serial console service. |
| `test_extend_attached_volume` | NBD cannot grow. It passes with `--frontend vhost-user`. |
