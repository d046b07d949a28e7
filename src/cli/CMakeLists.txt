# CLI11, nlohmann-json and toml++ are used as headers only, so `remora` loads no library for them.
remora_library(cli DEPENDS remora_cli_dev remora_cli_libvirt remora_cli_setup remora_recovery)
target_compile_definitions(remora_cli PRIVATE REMORA_VERSION="${PROJECT_VERSION}")

add_executable(remora main.cc)
target_link_libraries(remora remora_cli)
# Start-up time is mostly page faults, so these keep what it touches small and contiguous.
# journal/cli-start-up.md has the gain of each.
set(linker_script ${CMAKE_CURRENT_SOURCE_DIR}/deferred_initializers.ld)
target_link_options(remora PRIVATE LINKER:--gc-sections,--as-needed,--script=${linker_script}
                                   LINKER:-zpack-relative-relocs,-zkeep-text-section-prefix)
set_target_properties(remora PROPERTIES LINK_DEPENDS ${linker_script})
if(NOT REMORA_SANITIZERS)
  # remora-http.so loads the shared libstdc++, which must not bind to this copy's symbols.
  target_sources(remora PRIVATE link/static_logging.cc)
  target_link_options(remora PRIVATE -static-libstdc++ LINKER:--exclude-libs,ALL)
endif()
if(NOT REMORA_SANITIZERS AND CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  # packaging/debian/control must name their packages, which dpkg-shlibdeps cannot find.
  foreach(name crypto IPSec_MB ssl uring)
    find_library(${name}_path ${name} REQUIRED)
    list(APPEND delayed_libraries ${${name}_path})
  endforeach()
  set(function_list ${CMAKE_CURRENT_BINARY_DIR}/delayed_functions.s)
  add_custom_command(
    OUTPUT ${function_list}
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/link/list_functions.sh ${function_list} ${delayed_libraries}
    DEPENDS link/list_functions.sh ${delayed_libraries})
  target_sources(remora PRIVATE link/delay_loading.cc)
  target_include_directories(remora PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
  set_source_files_properties(link/delay_loading.cc PROPERTIES OBJECT_DEPENDS ${function_list})
endif()
