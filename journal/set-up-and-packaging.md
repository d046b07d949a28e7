# Set-up and packaging

## Problem

Only `dev up` could create a cluster, its certificates could not be renewed, its etcd had one member
and was remora's alone, and only the daemon's user could open a guest's socket.

## Joining a machine

| Option | Why or why not |
|---|---|
| A token, and a service that signs requests | The authority's key would be online, and an unauthenticated port open. |
| The machine creates its key, and a request travels to the authority and back | Two transfers for each of 600 hosts. The authority can impersonate any host anyway. |
| The administrator's directory issues a directory, and `join` installs it | Kept. One transfer, and the same layout and code as a dev cluster. |

## Renewal

Re-signing the same key means that a renewal changes one public file, which a rename replaces
atomically. A new key would be two files that must change together. The daemons check the files'
modification times at each handshake, so nothing has to signal them, and gRPC has a file watcher.

Distribution is `rsync --existing`, not a command of ours. Its test failed once: a renewed certificate
usually has the same size, and that one had the same second too, so rsync skipped it. Hence `--checksum`.

There is no revocation. etcd and remora would each need a list that reaches every machine. Replacing the
authority keeps all data, and a test does it, but it needs a stop.

## etcd

The dev cluster's set-up takes etcd's root role and turns authentication on. In a shared etcd that would
lock out the other users, and granting a role to an existing user named like a host would give that
user remora's keys. So an external etcd gets a separate path that does neither.

With one authority for clients and members, any certificate could use etcd's peer port.
`--peer-cert-allowed-cn` prevents that, but etcd 3.4's configuration file has no such key. So `join etcd`
writes environment variables.

## Guests' sockets

| Option | Why or why not |
|---|---|
| The libvirt hook changes each socket's owner | A restarted daemon creates the socket again. |
| One group for guests and commands | A compromised QEMU could attach any volume of the cluster. |
| A configuration key with a group name | The daemon must be a member of the group to give it away. |
| Two setgid directories | Kept. The kernel assigns the group, and the package needs two lines. |

## Package

debhelper generates the maintainer scripts, which CPack does not. With `--no-start` it also omits
stopping the units on removal, so `prerm` does that. Man pages and completion are parsed from `--help`,
which needs no code in the programs and covers both.

The package was tried under systemd in a minimal Debian 12 guest: installation, set-up, `restart`,
`reload`, renewal and an upgrade under a checked load (no reconnection, no error), a reboot, and purge.

It was also installed on four separate two-core machines, 2 ms apart, with three etcd members and three
placement instances. They had no systemd, so each unit's command ran by hand as its user. A renewal under
load, migrations and the destruction of the leader's machine lost no data. Unprepared migrations took
37 to 97 ms there, so round trips matter more than the command's start. The trial found one gap in the
manual: an import needs an administrator's directory on the host.

With 600 hosts, on tmpfs and a busy machine: `cluster issue host` 0.1 s, `certificates` 0.3 s, `renew`
1.9 s, and `grant-etcd-access` 5.6 s, which makes a dozen etcd calls per host.
