# zlib and zstd are linked through remora_store.
remora_library(cli_client DEPENDS remora_client remora_recovery TEST_DEPENDS remora_cli_dev)
