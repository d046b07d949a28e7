remora_library(nbd DEPENDS remora_io TEST_DEPENDS remora_sim_io)
