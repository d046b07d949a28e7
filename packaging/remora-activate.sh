#!/bin/sh
# Switches this machine to the version that debian/remora.preinst has staged. Idempotent.
set -eu

case $* in
  '' | --check | --force) ;;
  *)
    echo "usage: remora-activate [--check | --force]" >&2
    exit 2
    ;;
esac
root=${DPKG_ROOT:-}

# Returns 1 if a volume would wait for a host that is down, and 2 if there is no status. Replicas
# that 0.4.1 has closed cannot prove that they are intact, so a takeover then needs every member
# that its owner has not excluded. A running owner excludes one within 7 s of its epoch's start, so
# the epochs must stay the same for longer.
check_cluster() {
  epochs='' stable_count=0
  for _ in $(seq 60); do
    # Once another machine has been activated, a refusal would only prolong the guests' stall.
    report=$(timeout 10 "$root/usr/bin/remora" status --json) || {
      echo "remora-activate: this machine cannot check the cluster" >&2
      return 2
    }
    # The report is from the released 0.4.1, which shows an activated host only in this message.
    case $report in *'incompatible version'*) return 0 ;; esac
    printf %s "$report" | grep -q '"is_up": *false' || return 0
    previous_epochs=$epochs
    epochs=$(timeout 10 "$root/usr/bin/remora" volume list --json | grep -o '"epoch": *[0-9]*' || true)
    if [ "$epochs" = "$previous_epochs" ]; then stable_count=$((stable_count + 1)); else stable_count=0; fi
    [ "$stable_count" -lt 9 ] || break
    sleep 1
  done
  if [ "$stable_count" -lt 9 ]; then
    echo "remora-activate: a host is down, and volumes keep changing their owners. After the" \
      "activation such a volume would wait for that host. Start the host, or start and migrate no" \
      "VM for 10 s. Nothing was changed." >&2
    return 1
  fi
  printf %s "$report" | grep -qE '"code": *"volume_(owner_down|stalled)"' || return 0
  echo "remora-activate: a host is down, and a volume has no owner or is stalled. After the" \
    "activation it would wait for that host. Start the host, or run 'remora host fence' for it;" \
    "see 'remora status'. Nothing was changed." >&2
  return 1
}

if [ "$*" = --check ]; then
  check_cluster
  exit
fi
if [ "$*" != --force ] && [ -e "$root/usr/bin/remora.staged" ]; then
  check_cluster || [ $? -eq 2 ]
fi

# The new daemons refuse the processes that repeat these releases. Later marks may be of the new hook.
pending_volumes=''
if [ -e "$root/usr/bin/remora.staged" ] && [ -d "$root/run/remora-libvirt" ]; then
  pending_volumes=$(find "$root/run/remora-libvirt" -maxdepth 1 -name '.release-*' |
    sed 's|.*/\.release-||')
fi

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

if [ -n "$pending_volumes" ]; then
  echo "$pending_volumes" | "$root/usr/bin/remora" libvirt-hook resume-releases ||
    echo "these volumes of stopped domains may stay attached: $pending_volumes" >&2
fi

# Records the domains that started before 0.4.0 in their volumes, and reserves their sockets.
# Starts the monitor of each domain that has none.
if [ -d "$root/run/remora-libvirt" ]; then
  for uuid in $(virsh --connect qemu:///system list --uuid); do
    virsh --connect qemu:///system dumpxml "$uuid" | "$root/usr/bin/remora" libvirt-hook record ||
      echo "domain $uuid cannot migrate: destroy it if it was fenced, and otherwise" \
        "run remora-activate again once the cluster is up" >&2
  done
fi
"$root/usr/bin/remora" --version
