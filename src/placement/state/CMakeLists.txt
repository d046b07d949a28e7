remora_library(placement_state DEPENDS absl::btree absl::flat_hash_map absl::function_ref
                                       remora_record remora_rpc
               TEST_DEPENDS remora_sim_io)
