cmake_minimum_required(VERSION 3.25)
project(remora VERSION 0.5.0 LANGUAGES CXX)

include(cmake/compiler.cmake)
include(cmake/static_libraries.cmake)
include(cmake/targets.cmake)

find_package(GTest REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(spdlog REQUIRED)
enable_testing()

# One library per directory. A library may depend only on those above it.

# Deterministic logic, which reaches the world only through io.
add_subdirectory(src/base)
add_subdirectory(src/io)
add_subdirectory(src/proto)
add_subdirectory(src/rpc)
add_subdirectory(src/metadata)
add_subdirectory(src/store)
add_subdirectory(src/replication/record)
add_subdirectory(src/replication/protocol)
add_subdirectory(src/replication/snapshot)
add_subdirectory(src/replication/member)
add_subdirectory(src/replication/owner)
add_subdirectory(src/replication/attachment)
add_subdirectory(src/frontend/common)
add_subdirectory(src/frontend/nbd)
add_subdirectory(src/node)
add_subdirectory(src/placement)
add_subdirectory(src/recovery)
add_subdirectory(src/backup)

# The real world: system calls, threads and clocks.
add_subdirectory(src/os)
add_subdirectory(src/reactor)
add_subdirectory(src/disk)
add_subdirectory(src/tls)
add_subdirectory(src/network)
add_subdirectory(src/frontend/vhost_user_blk)
add_subdirectory(src/frontend/exporter)
add_subdirectory(src/etcd)
add_subdirectory(src/config)
add_subdirectory(src/http)
add_subdirectory(src/monitoring)

# What the commands do, apart from parsing and printing. These libraries block.
add_subdirectory(src/images)
add_subdirectory(src/client)
add_subdirectory(src/transfer)
add_subdirectory(src/libvirt)
add_subdirectory(src/patch)
add_subdirectory(src/setup)
add_subdirectory(src/dev)

# The programs `remorad` and `remora`.
add_subdirectory(src/daemon)
add_subdirectory(src/cli/client)
add_subdirectory(src/cli)

# Benchmarks.
add_subdirectory(bench/load)
add_subdirectory(bench/rig)
add_subdirectory(bench/store)

# Simulators, and the tests that run the product in them.
add_subdirectory(simulation/io)
add_subdirectory(simulation/checkers)
add_subdirectory(simulation/cluster)
add_subdirectory(simulation/hosts)
add_subdirectory(simulation/placement)
add_subdirectory(simulation/fleet)
add_subdirectory(simulation/live)
