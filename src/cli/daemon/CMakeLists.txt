remora_library(cli_daemon DEPENDS remora_cli_config remora_disk remora_etcd remora_exporter)
target_compile_definitions(remora_cli_daemon PRIVATE REMORA_VERSION="${PROJECT_VERSION}")
