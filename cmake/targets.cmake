# remora_library(NAME DEPENDS targets... [TEST_DEPENDS targets...])
#
# Builds the current directory's *.cc files as library remora_NAME, and its *_test.cc files as
# NAME_test. Files named *_fuzzer.cc and *main.cc are left to the caller.
function(remora_library name)
  cmake_parse_arguments(ARG "" "" "DEPENDS;TEST_DEPENDS" ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS *.cc *.h)
  file(GLOB test_sources CONFIGURE_DEPENDS *_test.cc)
  list(FILTER sources EXCLUDE REGEX "(_test|_fuzzer|main)\\.cc$")
  add_library(remora_${name} STATIC ${sources})
  set_target_properties(remora_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(remora_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(remora_${name} PUBLIC ${ARG_DEPENDS})
  if(test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test remora_${name} ${ARG_TEST_DEPENDS} GTest::gmock_main)
    add_test(NAME ${name}_test COMMAND ${name}_test)
  endif()
endfunction()
