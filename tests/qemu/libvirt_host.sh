#!/usr/bin/env bash
# Usage: libvirt_host.sh DIRECTORY HOST_NAME CLUSTER_DIRECTORY QEMU_GROUP_ID REMORA DRIVER...
# Runs libvirtd as one hypervisor, with remora's hook installed and its socket in DIRECTORY.
# Must be the first process of new mount, PID and UTS namespaces: it replaces /etc, /run and /var.
set -euo pipefail
readonly directory=$1 host_name=$2 cluster_directory=$3 qemu_group_id=$4 remora=$5
repository=$(cd "$(dirname "$0")/../.." && pwd)
PATH=$directory/bin:/usr/sbin:/usr/bin:/sbin:/bin

if (($$ != 1)); then
  echo "expected to be process 1 of a new PID namespace, found pid=$$" >&2
  exit 1
fi

# QEMU can then neither create control groups nor change the machine's files.
umount --lazy /sys/fs/cgroup 2>/dev/null || true
for path in /run /var/cache /var/lib /var/log; do mount -t tmpfs -o mode=755 tmpfs $path; done
mkdir /run/etc /run/etc_work /var/lib/guest
mount -t overlay -o lowerdir=/etc,upperdir=/run/etc,workdir=/run/etc_work overlay /etc
mount --bind -o ro "$repository/build/guest" /var/lib/guest
hostname "$host_name"
echo "127.0.0.1 $host_name" >>/etc/hosts # Otherwise libvirtd asks the DNS server for its own name.

rm -rf /etc/libvirt /etc/remora
ln -s "$cluster_directory" /etc/remora
install -D "$repository/integrations/libvirt/remora" /etc/libvirt/hooks/qemu.d/remora
mkdir "$directory"/{drivers,state}
# The host's daemon is outside this mount namespace, and reads the domains' pid files.
mount --bind --mkdir "$directory/state" /run/libvirt/qemu
sed -i "s|libvirt-hook|& --pid-directory $directory/state|" /etc/libvirt/hooks/qemu.d/remora
ln -s "$remora" "$directory/bin/remora"
cat >"$directory/bin/virsh" <<END
#!/bin/sh
shift # The hook's --connect.
flock "$directory/virsh.lock" true
exec /usr/bin/virsh --connect "qemu+unix:///system?socket=$directory/libvirt-sock" "\$@"
END
chmod +x "$directory/bin/virsh"

groupadd --force --system libvirt-qemu
groupadd --non-unique --gid "$qemu_group_id" test-guest
id libvirt-qemu &>/dev/null || useradd --system --gid libvirt-qemu libvirt-qemu
usermod --append --groups "test-guest,$(stat --format=%g /dev/kvm 2>/dev/null || echo nogroup)" \
  libvirt-qemu
# libvirt probes QEMU with CAP_DAC_OVERRIDE, and validates the cached result without it. If only the
# probe can open /dev/kvm, each lookup probes again, and a probe has no timeout.
if [[ -e /dev/kvm ]] && ! runuser --user libvirt-qemu -- test -w /dev/kvm; then
  install --mode 0 /dev/null /run/kvm
  mount --bind /run/kvm /dev/kvm
fi

cat >/etc/libvirt/libvirtd.conf <<END
host_uuid = "$(cat /proc/sys/kernel/random/uuid)"
unix_sock_dir = "$directory"
auth_unix_rw = "none"
END
cat >/etc/libvirt/qemu.conf <<END
security_driver = "none"
dynamic_ownership = 0
remember_owner = 0
namespaces = []
cgroup_controllers = []
stdio_handler = "file"
END
# Other drivers would manage the machine's networks, firewall and devices.
for driver in "${@:6}"; do
  ln -s /usr/lib/*/libvirt/connection-driver/"libvirt_driver_$driver.so" "$directory/drivers"
done

# As process 1, this shell reaps the QEMU processes. It starts libvirtd again if a test ends it.
while LIBVIRT_DRIVER_DIR=$directory/drivers libvirtd || (($? == 137)); do :; done
