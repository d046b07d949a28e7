#!/usr/bin/env bash
# Usage: scripts/test.sh [STAGE...]
# Runs the given stages, or all of them. CONTRIBUTING.md describes each stage.
set -euo pipefail
cd "$(dirname "$0")/.."

# The stages of a lane run in order, until one fails. The first two lanes mostly wait for their
# clusters, which leaves the cores to the compilers of the last two.
readonly lanes=(
  "lint unit integration faults"
  "package qemu upgrade model"
  "simulator asan"
  "tsan fuzz tidy"
)
# These run only if they are named.
readonly optional_lane=openstack
readonly min_core_count_for_concurrent_lanes=16

# The lanes share the release preset, so it is built before they start.
declare -rA release_targets=(
  [unit]=all
  [integration]="remora remora-bench remora-rig"
  [faults]=remora
  [package]="remora remora-bench"
  [qemu]=remora
  [openstack]=remora
  [upgrade]="remora remora-bench"
  [tidy]=all
  [simulator]=remora-sim
)

read -ra stages <<<"${*:-${lanes[*]}}"
targets=()
for stage in "${stages[@]}"; do
  if [[ " ${lanes[*]} $optional_lane " != *" $stage "* ]]; then
    echo "unknown stage '$stage'; expected one of: ${lanes[*]} $optional_lane" >&2
    exit 2
  fi
  read -ra targets <<<"${targets[*]} ${release_targets[$stage]:-}"
done

# Prints one line for each lane, with its selected stages.
list_lanes() {
  for lane in "${lanes[@]}" $optional_lane; do
    selected_stages=()
    for stage in $lane; do
      [[ " ${stages[*]} " != *" $stage "* ]] || selected_stages+=("$stage")
    done
    echo "${selected_stages[*]}"
  done
}

scripts/install_packages.sh build guest libvirt package test
[[ " ${stages[*]} " != *" integration "* ]] || scripts/fetch_minio.sh
if ((${#targets[@]} > 0)); then
  cmake --preset release --log-level=WARNING >/dev/null
  cmake --build build/release -- --quiet "${targets[@]}"
  echo "== built the release preset after $SECONDS s"
fi

concurrent_lane_count=$(($(nproc) < min_core_count_for_concurrent_lanes ? 1 : ${#lanes[@]}))
rm -rf build/stage-logs
if ! list_lanes | xargs -P "$concurrent_lane_count" -L 1 scripts/run_stages.sh; then
  # Other lanes may have printed thousands of lines since the failure.
  tail --verbose --lines 60 build/stage-logs/*.failed.log | cut --characters -400 >&2
  exit 1
fi
echo "== all stages passed in $SECONDS s"
