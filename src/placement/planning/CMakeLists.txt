remora_library(placement_planning DEPENDS remora_placement_state
               TEST_DEPENDS remora_sim_io)
