#!/bin/busybox sh
# shellcheck shell=dash
# The initrd's /init: mounts the first disk as the read-only root.
set -e
for module in /modules/*.ko; do /bin/busybox insmod "$module"; done
/bin/busybox mount -t devtmpfs devtmpfs /dev
/bin/busybox mount -t ext4 -o ro /dev/vda /root
exec /bin/busybox switch_root /root /init
