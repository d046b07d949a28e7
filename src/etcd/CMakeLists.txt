set(stub_directory ${PROJECT_BINARY_DIR}/generated/etcd_api)
set(stub_files auth.pb.cc auth.pb.h kv.pb.cc kv.pb.h rpc.pb.cc rpc.pb.h rpc.grpc.pb.cc
               rpc.grpc.pb.h)
list(TRANSFORM stub_files PREPEND ${stub_directory}/)
add_custom_command(
  OUTPUT ${stub_files}
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/generate_stubs.sh ${stub_directory}
  DEPENDS generate_stubs.sh)

find_package(Protobuf REQUIRED)
pkg_check_modules(grpc REQUIRED grpc++)
# See cmake/static_libraries.cmake. OpenSSL stays shared, so that it receives security updates.
if(REMORA_LINKS_STATICALLY)
  list(TRANSFORM grpc_LIBRARIES REPLACE "^(grpc.*|gpr|absl_.*|address_sorting|re2|upb|cares|z)$"
                                        "-l:lib\\1.a")
endif()

remora_library(etcd DEPENDS remora_metadata remora_network protobuf::libprotobuf ${grpc_LIBRARIES})
target_sources(remora_etcd PRIVATE ${stub_files})
target_link_options(remora_etcd INTERFACE
                    LINKER:--wrap=gpr_cpu_num_cores,--wrap=gpr_cpu_current_cpu)
