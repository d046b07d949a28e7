#!/usr/bin/env bash
# Builds remora, starts a temporary cluster, and drains a host while a database-like guest runs.
#
# Arguments are passed to `remora-bench drain`. The default is `--shape large`, whose cluster needs
# 20 GiB under $REMORA_DEMO_DIRECTORY (default /var/tmp); docs/bench.md lists the other shapes.
# Set that variable to /dev/shm to measure without a disk.
set -euo pipefail

repository=$(cd "$(dirname "$0")/.." && pwd)
readonly remora=$repository/build/release/remora
readonly parent_directory=${REMORA_DEMO_DIRECTORY:-/var/tmp}

if [[ -z ${REMORA_DEMO_DIRECTORY:-} &&
  $(stat --file-system --format=%T "$parent_directory") == tmpfs ]]; then
  echo "$parent_directory is a tmpfs; set REMORA_DEMO_DIRECTORY to a directory on a disk" >&2
  exit 1
fi

"$repository/scripts/build.sh" >&2

remove_cluster() {
  trap '' HUP INT TERM
  "$remora" dev down >&2 || true
  rm -rf "$REMORA_CLUSTER"
}

REMORA_CLUSTER=$(mktemp --directory "$parent_directory/remora-demo.XXXXXX")
export REMORA_CLUSTER
trap remove_cluster EXIT
# With a trap, bash waits for the foreground command, so the cluster outlives remora-bench.
trap 'exit 130' HUP INT TERM

[[ " $*" == *" --shape"* ]] || set -- --shape large "$@"
[[ " $*" == *" --dev-up"* ]] || set -- --dev-up preallocated "$@"
echo "Starting a cluster in $REMORA_CLUSTER for: remora-bench drain $*" >&2
"$remora-bench" drain "$@"
