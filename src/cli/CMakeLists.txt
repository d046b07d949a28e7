# CLI11, nlohmann-json and toml++ are used as headers only, so `remora` loads no library for them.
remora_library(cli DEPENDS remora_cli_client remora_dev remora_libvirt)
target_compile_definitions(remora_cli PRIVATE REMORA_VERSION="${PROJECT_VERSION}")

add_executable(remora main.cc)
target_link_libraries(remora remora_cli)
add_dependencies(remora remorad)
# Start-up time is mostly page faults, so these keep what it touches small and contiguous.
# journal/cli-start-up.md has the gain of each.
target_link_options(remora PRIVATE LINKER:--gc-sections,--as-needed
                                   LINKER:-zpack-relative-relocs,-zkeep-text-section-prefix)
if(NOT REMORA_SANITIZERS)
  target_sources(remora PRIVATE link/static_logging.cc)
  target_link_options(remora PRIVATE -static-libstdc++)
endif()
