# Access control

## Problem

A trial from the package showed that a removed host could still detach and export volumes and write every record, that a
renewal kept keys and stretched a one-day certificate to ten years, that the host's daemon could read the placement
service's key, and that every QEMU could open every socket on its host.

## What the sources say

Read in Debian's etcd 3.4.23-4 and libvirt 9.0.0-4+deb12u2.

| Assumption | Finding |
|---|---|
| Deleting an etcd user affects open connections | Yes: `isOpPermitted` looks the user up for each request. A watch is checked only when it is created. |
| etcd can tell two certificates of one name apart | No: `AuthInfoFromTLS` takes the common name. |
| A certificate without a user can do nothing | **Wrong.** `checkTxnReqsPermission` has no case for a nested transaction, and `Compact` has no check. Read, not tried. |
| etcd has a CRL | Yes: `checkCRL` reads the file at each handshake and compares serial numbers only. The trusted authorities are read once. |
| libvirt confines a QEMU to its disks' sockets | No: `virt-aa-helper` skips every disk that is not local storage, and the DAC driver gives all domains one user. |
| A hook runs on the source when a migration begins | No. |
| A pid file names its QEMU reliably | Its content does not, because QEMU inherits a writable descriptor. Its lock does: `virExec` takes it as root, before the change of user. |

## Revocation

| Option | Verdict |
|---|---|
| A CRL file on each machine | Not immediate with 600 hosts, and no effect on open connections. Used only for etcd's three machines, which have nothing else. |
| A check in each request | Costs the data path a lookup, and misses outgoing connections. |
| **One etcd key per revoked key; each daemon watches them, and shuts down that key's sockets** | Chosen. One watch per daemon, and nothing per request. |

A revocation names the public key and not the serial number, because renewals before 0.4.0 kept the key and recorded no serial numbers.

A common name for each key would let etcd tell certificates apart, but needs 600 new users for a renewal, and the unchecked
nested transaction defeats it. For the same reason clients must not reach etcd at all. A second authority for them would change every
existing cluster's files. Instead they all get serial number 1, which the CRL always lists. That breaks RFC 5280's uniqueness, on which
nothing here depends.

`host remove` revokes when the replicas are replaced, not when it starts: revoking three hosts that are still draining would
cut off all copies of some volumes. The command and not the placement service deletes the etcd user, since that needs etcd's root role,
which a shared etcd should not give to a daemon.

The first version of `cluster revoke --superseded` checked nothing. A trial with 600 hosts' certificates ran it before the new ones were
installed, and cut off every daemon. It and the rotation now make a handshake with each daemon first.

## Hypervisors

The destination's hook prepares a migration, and the source has no hook with which to consent. Letting any host prepare would let it
take any volume with its first write. Requiring a remora command before `virsh migrate` would end the hook's purpose. The domain's UUID
is the one secret that libvirt carries from source to destination, so it is the proof. `last_vm` extends it to a cold start.

The check runs before the command, on a record that it reads itself; a switchover uses the cached one. The command then reads again, so
two hosts that fence one dead owner within a few milliseconds can both succeed, one after the other.

Confining a host's own certificate was not attempted. An etcd permission for each volume would make every migration an
authentication change, each of which rebuilds the permissions of all users (`refreshRangePermCache`) and fails the requests in flight.
Members would also need a signed proof of ownership for each epoch.

## QEMU

A user for each domain needs a `<seclabel>` in each XML. An AppArmor rule with the profile's name protects nothing where AppArmor is off,
and the tests' kernel lacks it. The command line and the pid file's content can be forged. Comparing `SO_PEERCRED` with the holder of
the pid file's lock needs no configuration, and costs five system calls for each connection, before the pause.
