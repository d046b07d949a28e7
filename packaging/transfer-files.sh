#!/bin/sh
# Usage: transfer-files PREVIOUS_USER USER CONFIG_PATH
# Gives USER the keys and the data directory that etcd.env or placement.toml names, if PREVIOUS_USER
# owns them, as after a set-up before 0.4.0. The units run it, because a running daemon needs its key.
set -eu

cd "$(dirname "$3")"
sed -En "s/^ *(ETCD_DATA_DIR|ETCD_KEY_FILE|key_file|etcd_key_file) *= *['\"]([^'\"]*).*/\2/p" "$3" |
  while read -r path; do
    chown --recursive --no-dereference --from="$1" "$2:" "$(realpath -- "$path")"
  done
