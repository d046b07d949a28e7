remora_library(daemon DEPENDS remora_disk remora_etcd remora_exporter remora_monitoring remora_recovery)
target_compile_definitions(remora_daemon PRIVATE REMORA_VERSION="${PROJECT_VERSION}")

add_executable(remorad main.cc)
target_link_libraries(remorad remora_daemon)
