#!/usr/bin/env bash
# Usage: scripts/run_stages.sh STAGE...
# Runs one lane of scripts/test.sh, which has installed the packages and built the release preset.
# Stages that only compute run with `nice`, so that they do not delay the clusters of other lanes.
set -euo pipefail
cd "$(dirname "$0")/.."

core_count=$(nproc)
readonly core_count

list_files() {
  git ls-files --cached --others --exclude-standard -- "$@"
}

# build_preset PRESET [TARGET...]
build_preset() {
  cmake --preset "$1" --log-level=WARNING >/dev/null
  nice -n 19 cmake --build "build/$1" -- --quiet "${@:2}"
}

# run_ctest PRESET [CTEST_ARGUMENT...]
run_ctest() {
  ctest --test-dir "build/$1" --parallel "$core_count" --timeout 900 --no-tests=error \
    --output-on-failure --no-label-summary "${@:2}" |
    sed -E '/^ +Start +[0-9]+:/d; / Passed +[0-9.]+ sec$/d; s/\.{10,}/ /'
}

# run_pytest PRESET [PYTEST_ARGUMENT...]
run_pytest() {
  # Each worker runs a cluster of several processes, and all clusters share one disk.
  local worker_count=$((core_count < 16 ? (core_count + 1) / 2 : 8))
  REMORA_BUILD_DIRECTORY="build/$1" /usr/bin/python3 -m pytest -n "$worker_count" "${@:2}"
}

# build_release COMMIT
build_release() {
  local directory="build/releases/$1"
  mkdir -p "$directory"
  git archive "$1" | tar --extract --directory "$directory"
  cmake -S "$directory" --preset release --log-level=WARNING >/dev/null
  nice -n 19 cmake --build "$directory/build/release" -- --quiet remora
}

run_lint_stage() {
  list_files '*.cc' '*.h' | xargs clang-format-19 --dry-run --Werror
  list_files '*.sh' .ci/run | xargs shellcheck
  list_files '*.py' | xargs /usr/bin/python3 -m flake8
  list_files '*.py' ':!*/test_*.py' | xargs /usr/bin/python3 -m mypy
  # A reason's name identifies it on the wire.
  git grep -hoP 'ErrorReason \w+\("\K\w+' -- '*.h' '*.cc' | sort | uniq --repeated |
    awk '{ print "duplicate ErrorReason: " $0 } END { exit NR > 0 }'
}

run_unit_stage() {
  run_ctest release
}

run_integration_stage() {
  run_pytest release tests/integration --ignore-glob '*/test_upgrade*.py'
}

run_package_stage() {
  run_pytest release -n 0 tests/package
}

run_qemu_stage() {
  scripts/build_guest.sh
  run_pytest release tests/qemu --ignore tests/qemu/test_upgraded_guests.py
}

run_openstack_stage() {
  for frontend in nbd vhost-user; do scripts/demo-openstack.sh --frontend $frontend; done
  scripts/demo-openstack.sh --tempest
}

run_upgrade_stage() {
  # Releases 0.4.1 and 0.5.0; see journal/release-commits.md.
  local previous_commit=fafb015 compatible_commit=dd3dce4d
  build_release "$previous_commit"
  build_release "$compatible_commit"
  export REMORA_PREVIOUS_PROGRAM="$PWD/build/releases/$previous_commit/build/release/remora"
  export REMORA_COMPATIBLE_PROGRAM="$PWD/build/releases/$compatible_commit/build/release/remora"
  scripts/build_guest.sh
  run_pytest release tests/{integration,qemu}/test_upgrade*.py
}

run_simulator_stage() {
  nice -n 19 build/release/remora-sim --seed-count $((2500 * core_count))
  /usr/bin/python3 -m tests.mutations.run --check
}

run_model_stage() {
  model/check.sh
}

run_faults_stage() {
  run_pytest release tests/faults
  /usr/bin/python3 -m tests.faults.harness --duration 60
}

run_asan_stage() {
  build_preset asan
  run_ctest asan
  run_pytest asan -m sanitized tests/integration
}

run_tsan_stage() {
  # The other tests are single-threaded. The daemon's threads run in the integration tests.
  local threaded_tests=(base_test os_test reactor_test disk_test tls_test network_test etcd_test
    store_test bench_test monitoring_test)
  build_preset tsan "${threaded_tests[@]}" remora remora-bench
  export TSAN_OPTIONS="suppressions='$PWD/tests/thread_sanitizer_suppressions.txt'"
  run_ctest tsan --label-regex "^($(IFS='|' && echo "${threaded_tests[*]}"))$"
  run_pytest tsan -m sanitized \
    tests/integration/test_{clones,devices,migration,takeover,vhost_user}.py
}

run_fuzz_stage() {
  build_preset fuzz fuzzers
  run_ctest fuzz --label-regex '^fuzzer$'
}

run_tidy_stage() {
  list_files '*.cc' |
    nice -n 19 xargs -P "$core_count" -n 1 clang-tidy-19 -p build/release --quiet 2>&1 |
    sed -E '/^[0-9]+ warnings? generated\.$/d'
}

report_failure() {
  echo "== $stage FAILED after $((SECONDS - start_seconds)) s" | tee --append "$log_path"
  mv "$log_path" "${log_path%.log}.failed.log"
}

mkdir -p build/stage-logs
trap report_failure ERR
for stage in "$@"; do
  start_seconds=$SECONDS
  log_path=build/stage-logs/$stage.log
  "run_${stage}_stage" 2>&1 | sed --unbuffered "s/^/$stage: /" | tee "$log_path"
  echo "== $stage passed in $((SECONDS - start_seconds)) s"
done
