#!/bin/sh
# Switches this machine to the version that debian/remora.preinst has staged. Idempotent.
set -eu

if [ $# -ne 0 ]; then
  echo "usage: remora-activate (takes no arguments; see its man page)" >&2
  exit 2
fi
root=${DPKG_ROOT:-}

for path in $(LC_ALL=C dpkg-divert --list remora-staged | cut -d ' ' -f 3); do
  # PATH.staged outlives its diversion, so it is absent only if the new version has no such file.
  if [ -e "$root$path.staged" ]; then
    ln -f "$root$path.staged" "$root$path"
  else
    rm -f "$root$path"
  fi
  dpkg-divert --quiet --package remora-staged --no-rename --remove "$path"
  rm -f "$root$path.staged"
done

if [ -d "$root/run/systemd/system" ]; then
  systemctl daemon-reload
  systemctl try-restart remora-placement.service remora-node.service
else
  echo "systemd is not running: send SIGHUP to 'remora node', and restart 'remora placement'" >&2
fi

# Records the domains that started before 0.4.0 in their volumes, and reserves their sockets.
if [ -d "$root/run/remora-libvirt" ]; then
  for uuid in $(virsh --connect qemu:///system list --uuid); do
    virsh --connect qemu:///system dumpxml "$uuid" | "$root/usr/bin/remora" libvirt-hook record ||
      echo "domain $uuid cannot migrate: destroy it if it was fenced, and otherwise" \
        "run remora-activate again once the cluster is up" >&2
  done
fi
"$root/usr/bin/remora" --version
