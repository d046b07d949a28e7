remora_library(store_device DEPENDS remora_store_format
               TEST_DEPENDS remora_sim_io)
