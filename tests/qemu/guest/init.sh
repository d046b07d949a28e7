#!/bin/sh
# The root file system's /init. The host runs everything else through QEMU's guest agent.
set -e
export PATH=/usr/lib/postgresql/15/bin:/usr/sbin:/usr/bin:/sbin:/bin:/busybox
mount -t devtmpfs devtmpfs /dev
mount -t proc proc /proc
mount -t sysfs sysfs /sys
mkdir /dev/shm
for directory in /dev/shm /run /tmp; do mount -t tmpfs tmpfs $directory; done
until port=$(ls /dev/vport* 2>/dev/null); do sleep 0.01; done
for path in /sys/devices/system/cpu/cpu[1-9]*/online; do [ ! -e "$path" ] || echo 1 >"$path"; done
qemu-ga --path "$port" --statedir /run
