remora_library(sim_io DEPENDS remora_io)
