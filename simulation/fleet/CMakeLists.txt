find_package(CLI11 REQUIRED)

remora_library(fleet DEPENDS remora_patch remora_placement_scenarios)
add_executable(remora-fleet main.cc)
target_link_libraries(remora-fleet remora_fleet CLI11::CLI11)
