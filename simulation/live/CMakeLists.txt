find_package(CLI11 REQUIRED)

remora_library(live_fleet DEPENDS remora_config remora_etcd remora_fleet remora_network)
add_executable(remora-live-fleet main.cc)
target_link_libraries(remora-live-fleet remora_live_fleet CLI11::CLI11)
