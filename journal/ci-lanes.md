# Running CI's stages concurrently

## Problem

A cold run of `scripts/test.sh` took 22 minutes on 32 cores. The stages ran one after the other, and
are of two kinds.

| Stages that compute | Core-seconds | Basis |
|---|---|---|
| Build of `release` | 2,350 | 5.2 s for each of 452 files, the mean of a random 20 |
| Build of `asan` | 3,000 | 6.6 s for each |
| Builds of `tsan` and `fuzz` | About 2,900 | Each builds about half of the files |
| clang-tidy | 5,500 | 12.3 s for each |
| Simulator | 2,500 | 80 s on every core |

| Stages that mostly wait | Seconds | What bounds it |
|---|---|---|
| `qemu` | 243 | The PostgreSQL proof, on one emulated guest |
| `integration` | 185 | Three tests of `remora-fleet` in a row on one worker: 76, 61 and 39 s |
| The tests of `asan` | 168 | |
| `faults` | 81 | Its duration of 60 s |
| `package` | 48 | |
| The tests of `unit`, `tsan` and `fuzz` | 70 | The slowest test of etcd; 20 s of fuzzing |

The first kind fills 32 cores for 8.5 minutes. The second takes 13 minutes and leaves most cores idle.

## Options

| Option | Outcome |
|---|---|
| Four lanes at once, with the computing stages under `nice` | Chosen. The run is then bounded by CPU time, at an estimated 12 minutes. No check changes. |
| Two lanes, one for each kind | The waiting stages alone take 13 minutes after the first build. |
| Precompiled headers or a unity build | Not tried. Both hide missing includes, and neither shortens clang-tidy, which is the largest item. |
| One preset for `asan` and `fuzz` | Not tried. It would save 1,400 core-seconds, and run every sanitized test with the fuzzer's instrumentation. |
| The longest integration tests first | Not needed: that lane is not the longest. |

## What concurrency required

- The lanes share `build/release`, so it is built before they start. The `package` stage configures it
  again, which replaced the include directories' symbolic links while clang-tidy could be reading
  through them. CMake now keeps an existing link.
- The fuzzers keep their normal priority. They run for a fixed time, so `nice` would weaken them.
- `xargs -P` starts the lanes. A shell's background jobs would ignore SIGINT, and pass that on to the
  programs that the tests interrupt.
- Below 16 cores the lanes run one after the other, as the stages did.

A cold run with the four lanes took 681 s on 32 cores, without a compiler cache.
