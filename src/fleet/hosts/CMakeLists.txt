remora_library(fleet_hosts DEPENDS absl::flat_hash_map remora_owner TEST_DEPENDS remora_sim_io)
