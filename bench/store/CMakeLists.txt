find_package(CLI11 REQUIRED)

remora_library(store_bench DEPENDS remora_bench remora_disk remora_store)
add_executable(remora-store-bench main.cc)
target_link_libraries(remora-store-bench remora_store_bench CLI11::CLI11)
