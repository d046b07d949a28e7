find_package(CLI11 REQUIRED)

# GoogleTest is a dependency of etcd/test_cluster.h.
remora_library(fleet DEPENDS remora_bench remora_cli remora_daemon remora_fleet_hosts GTest::gtest)
add_executable(remora-fleet main.cc)
target_link_libraries(remora-fleet remora_fleet CLI11::CLI11)
add_dependencies(remora-fleet remora remora-bench)
