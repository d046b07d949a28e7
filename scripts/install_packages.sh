#!/usr/bin/env bash
# Usage: scripts/install_packages.sh GROUP...
# Installs the missing packages of the given groups of scripts/packages.txt.
set -euo pipefail

missing_packages=()
while read -r group package; do
  if [[ -n $package && " $* " == *" $group "* ]] &&
    [[ $(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null) != installed ]]; then
    missing_packages+=("$package")
  fi
done <"$(dirname "$0")/packages.txt"
((${#missing_packages[@]} > 0)) || exit 0

run_as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

echo "Installing ${missing_packages[*]}"
run_as_root apt-get update -qq
run_as_root env DEBIAN_FRONTEND=noninteractive \
  apt-get install -qq --yes --no-install-recommends "${missing_packages[@]}"

# These packages enable system services, but development clusters and tests start their own.
for package in etcd-server prometheus; do
  if [[ " ${missing_packages[*]} " == *" $package "* && -d /run/systemd/system ]]; then
    run_as_root systemctl disable --now "${package%-server}.service"
  fi
done
