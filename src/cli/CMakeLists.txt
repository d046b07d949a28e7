# CLI11, nlohmann-json and toml++ are used as headers only, so `remora` loads no library for them.
remora_library(cli DEPENDS remora_etcd remora_exporter remora_node remora_placement remora_reactor)
target_compile_definitions(remora_cli PRIVATE REMORA_VERSION="${PROJECT_VERSION}")

add_executable(remora main.cc)
target_link_libraries(remora remora_cli)
