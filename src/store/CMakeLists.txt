pkg_check_modules(rocksdb REQUIRED IMPORTED_TARGET rocksdb)
remora_library(store DEPENDS remora_io remora_proto PkgConfig::rocksdb
               TEST_DEPENDS remora_reactor remora_sim_io)
