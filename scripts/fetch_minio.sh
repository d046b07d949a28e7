#!/usr/bin/env bash
# Installs conda-forge's minio, the S3 server of test_snapshot_streams.py, in build/minio. Debian 12
# has no package of it. Without micromamba, or if the download fails, that test is skipped.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly output_directory=$PWD/build/minio

if [[ -x $output_directory/bin/minio ]] || command -v minio >/dev/null; then exit 0; fi
if ! timeout 120 micromamba create --yes --quiet --prefix "$output_directory" \
  --override-channels --channel conda-forge minio-server; then
  rm -rf "$output_directory"
  echo "micromamba did not install minio, so the S3 test will be skipped" >&2
fi
