#!/usr/bin/env bash
# Usage: model/check.sh [-DNAME=VALUE...]
# Checks each model exhaustively, then checks that removing any one rule causes a violation.
# The arguments override ownership.pml's bounds: HOST_COUNT (2 or 3), COMMAND_LIMIT and CRASH_LIMIT.
set -euo pipefail

model_directory=$(realpath "$(dirname "$0")")
build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
cd "$build_directory"

# search_states OPTIMIZATION_FLAG [SPIN_ARGUMENT...]
search_states() {
  spin "${@:2}" -a "$model_path"
  clang-19 -w "$1" -DSAFETY -DNOREDUCE -DMEMLIM=8192 pan.c -o pan
  ./pan -n -w22 >report.txt
}

for model_path in "$model_directory"/*.pml; do
  basename "$model_path"
  search_states -O2 "$@"
  if ! grep -q 'errors: 0$' report.txt || grep -qE 'not completed|too small|MEMLIM' report.txt; then
    cat report.txt
    spin "$@" -k "$(basename "$model_path").trail" -p "$model_path"
    exit 1
  fi
  echo "all rules: no violation in $(awk '/states, stored/ { print $1 }' report.txt) states"

  sed -nE '/^#define [A-Z_]+ [0-9]+/ s/^#define ([A-Z_]+).*/\1/p; /DISABLED_RULE$/ q' "$model_path" |
    while read -r rule; do
      search_states -O0 "$@" "-DDISABLED_RULE=$rule"
      if ! violation=$(grep -oE 'assertion violated.{0,60}' report.txt); then
        echo "without $rule: expected a violation, found none" >&2
        exit 1
      fi
      echo "without $rule: $violation"
    done
done
