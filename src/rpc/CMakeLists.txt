remora_library(rpc DEPENDS remora_io remora_proto TEST_DEPENDS remora_sim_io)
