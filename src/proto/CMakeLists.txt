find_package(Protobuf REQUIRED)

remora_library(proto DEPENDS remora_base protobuf::libprotobuf)
set(generated_directory ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated_directory})
file(GLOB proto_files CONFIGURE_DEPENDS *.proto)
foreach(proto_file ${proto_files})
  cmake_path(GET proto_file STEM stem)
  set(outputs ${generated_directory}/proto/${stem}.pb.h ${generated_directory}/proto/${stem}.pb.cc)
  add_custom_command(
    OUTPUT ${outputs}
    COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out=${generated_directory} ${proto_file}
    DEPENDS ${proto_file})
  target_sources(remora_proto PRIVATE ${outputs})
endforeach()
target_include_directories(remora_proto SYSTEM PUBLIC ${generated_directory})
