#!/usr/bin/env bash
# Usage: scripts/demo-qemu.sh [--frontend nbd|vhost-user] [--migrations COUNT]
# Builds remora and a Linux guest, and live-migrates the guest around a temporary cluster while it
# writes to ext4 and verifies the data. The cluster needs 2 GiB under $TMPDIR.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/build.sh >&2
scripts/install_packages.sh guest >&2
scripts/build_guest.sh
exec /usr/bin/python3 -u -m tests.qemu.demo "$@"
