#!/usr/bin/env bash
# Usage: scripts/demo-openstack.sh [--frontend nbd|vhost-user] [--tempest [REGEX]] [--logs DIR]
# Runs Debian's OpenStack on remora in private namespaces, empties a compute host by live migration
# under checked writes, and evacuates another. Needs root, 10 GiB of memory and 4 GiB under $TMPDIR.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/build.sh >&2
scripts/install_packages.sh guest libvirt >&2
scripts/build_guest.sh
scripts/fetch_openstack.sh
exec /usr/bin/python3 -u -m tests.openstack.demo "$@"
