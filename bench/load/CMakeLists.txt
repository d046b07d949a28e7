find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(Threads REQUIRED)
pkg_check_modules(nbd REQUIRED IMPORTED_TARGET libnbd)

remora_library(bench DEPENDS remora_os remora_vhost_user_blk absl::random_distributions CLI11::CLI11
                             nlohmann_json::nlohmann_json PkgConfig::nbd Threads::Threads)

add_executable(remora-bench main.cc)
target_link_libraries(remora-bench remora_bench)
