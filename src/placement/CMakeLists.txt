remora_library(placement DEPENDS absl::function_ref remora_metadata remora_rpc remora_store
               TEST_DEPENDS remora_sim_io)
