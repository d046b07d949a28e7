#!/usr/bin/env bash
# Builds remora, starts a temporary cluster, and drains a host while a database-like guest runs.
#
# Arguments are passed to `remora-bench drain`. The cluster needs 20 GiB under
# $REMORA_DEMO_DIRECTORY (default /var/tmp); set it to /dev/shm to measure without a disk.
set -euo pipefail

readonly host_count=5
readonly host_capacity=4GiB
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

echo "Starting $host_count hosts, each with a preallocated store of $host_capacity." >&2
"$remora" dev up --nodes "$host_count" --capacity "$host_capacity" --preallocate >&2
"$remora-bench" drain "$@"
