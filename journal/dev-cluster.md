# Identifying a dev cluster's processes and ports

## Problem

Fault tests run several clusters at once, kill and restart their processes concurrently, and copy
their directories. A command must never signal the wrong process, and a restart must get its port back.

## Processes

| Option | Outcome |
|---|---|
| Pid file | Stale after a crash, so a reused pid gets the signal. |
| Pid file with start time | Also needs the boot id, has a gap between `fork` and writing the file, and a copied directory controls the original's processes. |
| POSIX record lock, taken before `exec` | Chosen. `F_GETLK` returns the holder, a zombie holds no lock, and a second instance cannot start. It works for etcd unmodified. |

Readiness uses systemd's notification datagram, which etcd already sends, so one mechanism serves all
three programs without polling.

The lock does not cover a daemon that was started directly with `remora node`. The first `dev wipe`
deleted such a daemon's live store in a manual test; it now also waits for the store's own lock.

## Ports

Binding port 0 and closing it races with other clusters, and a stopped process can lose an ephemeral
port to any outgoing connection. Instead each cluster takes a random address in 127.0.0.0/8, one of
16 million, with fixed ports below the ephemeral range. etcd's peer listener is a Unix socket.

`dev up --nodes 8` took 0.5 s at best, 0.6 to 0.8 s with four clusters starting at once
(load average 20, `--capacity 1G`), and 0.9 to 1.3 s at a load average of 39. The slowest start seen was
1.8 s, with four at once.

## Socket paths

A Unix socket path has at most 107 bytes. For a deep directory I first planned a short symbolic link to
it, but after a move the link would have to be redirected, and sockets hold no state. A private
directory in /tmp, whose name is stored in `dev.toml`, keeps the URIs stable with less code.

## A wrong choice

`dev up` and the search for the leader first listed all hosts. That reads a prefix through a
short-lived etcd watch, and exposed a bug: cancelling a gRPC call before its headers are sent makes
etcd close the connection, and two of four `volume create` commands after `dev up` failed. The etcd
client is fixed, and both now query single hosts, whose cost does not grow with the cluster.
