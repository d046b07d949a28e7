add_subdirectory(contract)
add_subdirectory(format)
add_subdirectory(device)
add_subdirectory(space)
add_subdirectory(log)
add_subdirectory(page_log)
add_subdirectory(map)
add_subdirectory(replica)
add_subdirectory(background)
add_subdirectory(rocksdb)

remora_library(store DEPENDS remora_store_background remora_store_rocksdb
               TEST_DEPENDS remora_disk remora_sim_io)
