remora_library(placement_commands DEPENDS remora_placement_health
               TEST_DEPENDS remora_sim_io)
