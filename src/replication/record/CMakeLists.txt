remora_library(record DEPENDS remora_metadata remora_store_contract
               TEST_DEPENDS remora_sim_io remora_store)
