include(GoogleTest)

add_custom_target(fuzzers)

# remora_library(NAME DEPENDS targets... [TEST_DEPENDS targets...])
#
# Builds the current directory's *.cc files as library remora_NAME, its *_test.cc files as
# NAME_test, and each *_fuzzer.cc file as a fuzzer. Files named *main.cc are left to the caller.
function(remora_library name)
  cmake_parse_arguments(ARG "" "" "DEPENDS;TEST_DEPENDS" ${ARGN})
  foreach(dependency ${ARG_DEPENDS})
    if(dependency MATCHES "^remora_" AND NOT TARGET ${dependency})
      message(FATAL_ERROR "remora_${name} may not depend on ${dependency}, "
                          "which is not above it in the top CMakeLists.txt")
    endif()
  endforeach()

  file(GLOB sources CONFIGURE_DEPENDS *.cc *.h)
  list(FILTER sources EXCLUDE REGEX "(_test|_fuzzer|main)\\.cc$")
  add_library(remora_${name} STATIC ${sources})
  set_target_properties(remora_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_link_libraries(remora_${name} PUBLIC ${ARG_DEPENDS})
  remora_export_headers(remora_${name})

  file(GLOB test_sources CONFIGURE_DEPENDS *_test.cc)
  if(test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test remora_${name} ${ARG_TEST_DEPENDS} GTest::gmock_main)
    gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                         PROPERTIES LABELS ${name}_test)
  endif()

  file(GLOB fuzzer_sources CONFIGURE_DEPENDS *_fuzzer.cc)
  foreach(source ${fuzzer_sources})
    remora_add_fuzzer(${source} remora_${name} ${ARG_TEST_DEPENDS})
  endforeach()
endfunction()

# Makes the current directory's headers visible to `target` and its dependents only. src/ is on no
# include path, so including a header of a library that is not a dependency fails to compile.
function(remora_export_headers target)
  file(RELATIVE_PATH directory ${PROJECT_SOURCE_DIR} ${CMAKE_CURRENT_SOURCE_DIR})
  string(REGEX REPLACE "^src/" "" directory ${directory})
  set(include_root ${PROJECT_BINARY_DIR}/include/${target})
  cmake_path(GET directory PARENT_PATH parent_directory)
  file(MAKE_DIRECTORY ${include_root}/${parent_directory})
  # Replacing the link is not atomic, and clang-tidy may be reading through it.
  if(NOT IS_SYMLINK ${include_root}/${directory})
    file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR} ${include_root}/${directory} SYMBOLIC)
  endif()
  target_include_directories(${target} PUBLIC ${include_root})
endfunction()

# remora_add_fuzzer(SOURCE libraries...)
#
# The fuzz preset links SOURCE with libFuzzer and registers a short run as a test. Other presets
# only compile it.
function(remora_add_fuzzer source)
  cmake_path(GET source STEM name)
  if(REMORA_SANITIZERS MATCHES fuzzer)
    add_executable(${name} ${source})
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
    add_dependencies(fuzzers ${name})
    add_test(NAME ${name} COMMAND ${name} -max_total_time=20)
    set_tests_properties(${name} PROPERTIES LABELS fuzzer)
  else()
    add_library(${name} OBJECT ${source})
  endif()
  target_link_libraries(${name} ${ARGN})
endfunction()
