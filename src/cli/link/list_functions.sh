#!/usr/bin/env bash
# Usage: list_functions.sh OUTPUT_PATH LIBRARY_PATH...
# Writes the input of delay_loading.cc: one macro call for each function that a library exports.
set -euo pipefail

for library_path in "${@:2}"; do
  soname=$(objdump --private-headers "$library_path" | awk '$1 == "SONAME" {print $2}')
  nm --dynamic --defined-only --without-symbol-versions "$library_path" |
    awk -v soname="$soname" '$2 == "T" && !seen[$3]++ {print "define_trampoline", $3 ",", soname}'
done >"$1"
