pkg_check_modules(http_libraries REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib prometheus-cpp-core)

# See http_module.h.
add_library(remora-http MODULE module/httplib_module.cc)
target_link_libraries(remora-http PRIVATE PkgConfig::http_libraries)
set_target_properties(remora-http PROPERTIES PREFIX "" CXX_VISIBILITY_PRESET hidden
                                             LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
remora_export_headers(remora-http)

remora_library(http DEPENDS remora_base)
add_dependencies(remora_http remora-http)
