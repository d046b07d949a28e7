set(rocksdb_libraries rocksdb z zstd)
# See cmake/static_libraries.cmake. RocksDB's .pc file does not list its dependencies.
if(REMORA_LINKS_STATICALLY)
  list(APPEND rocksdb_libraries bz2 gflags lz4 snappy)
  list(TRANSFORM rocksdb_libraries REPLACE "(.+)" "-l:lib\\1.a")
endif()

pkg_check_modules(uring REQUIRED IMPORTED_TARGET liburing)
remora_library(store_rocksdb DEPENDS remora_store_format PkgConfig::uring ${rocksdb_libraries})
