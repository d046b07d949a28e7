# zlib and zstd are linked through remora_store.
remora_library(cli_client DEPENDS remora_backup remora_config remora_nbd remora_network remora_recovery
               TEST_DEPENDS remora_cli_dev)
