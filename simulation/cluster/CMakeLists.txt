find_package(CLI11 REQUIRED)

remora_library(sim DEPENDS remora_node remora_placement remora_recovery remora_sim_checkers
               TEST_DEPENDS remora_backup)
add_executable(remora-sim main.cc)
target_link_libraries(remora-sim remora_sim CLI11::CLI11)
