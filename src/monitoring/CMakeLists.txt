pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)
remora_library(monitoring DEPENDS remora_config remora_http remora_reactor PkgConfig::prometheus)
target_compile_definitions(remora_monitoring PRIVATE REMORA_VERSION="${PROJECT_VERSION}")

# Embeds the status page's files as raw string literals.
file(GLOB page_files CONFIGURE_DEPENDS page/*)
set_directory_properties(PROPERTIES CMAKE_CONFIGURE_DEPENDS "${page_files}")
foreach(page_file ${page_files})
  cmake_path(GET page_file FILENAME name)
  file(READ ${page_file} content)
  string(APPEND entries "PageFile{\"/${name}\", R\"embedded(${content})embedded\"},\n")
endforeach()
file(CONFIGURE OUTPUT page_files.inc CONTENT "@entries@" @ONLY)
target_include_directories(remora_monitoring PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
