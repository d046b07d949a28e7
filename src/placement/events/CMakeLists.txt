remora_library(placement_events DEPENDS remora_placement_state
               TEST_DEPENDS remora_sim_io)
