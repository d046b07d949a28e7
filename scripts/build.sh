#!/usr/bin/env bash
# Installs missing dependencies, then builds remora, remorad and the benchmarks in build/release.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install_packages.sh build
cmake --preset release --log-level=WARNING
cmake --build build/release --target remora remora-bench remora-rig
