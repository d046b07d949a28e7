find_package(CLI11 REQUIRED)
pkg_check_modules(fuse REQUIRED IMPORTED_TARGET fuse3)

remora_library(rig DEPENDS remora_bench remora_network remora_reactor CLI11::CLI11 PkgConfig::fuse)
target_compile_definitions(remora_rig PUBLIC FUSE_USE_VERSION=35)

add_executable(remora-rig main.cc)
target_link_libraries(remora-rig remora_rig)
