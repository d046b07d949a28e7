remora_library(placement DEPENDS absl::btree absl::flat_hash_map absl::function_ref remora_metadata remora_rpc remora_store
               TEST_DEPENDS remora_fleet_hosts remora_sim_io)
