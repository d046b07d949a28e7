# Abseil, protobuf, gRPC and RocksDB are linked statically. As dozens of shared libraries they would
# dominate the start-up time of a CLI command, which can be part of a migration's pause.
find_package(absl REQUIRED)

# ThreadSanitizer can ignore an uninstrumented library only if it is shared.
if(REMORA_SANITIZERS MATCHES thread)
  return()
endif()

set(REMORA_LINKS_STATICALLY ON)
set(Protobuf_USE_STATIC_LIBS ON)
get_directory_property(absl_targets IMPORTED_TARGETS)
list(FILTER absl_targets INCLUDE REGEX "^absl::")
foreach(target ${absl_targets})
  get_target_property(location ${target} IMPORTED_LOCATION_NONE)
  if(location)
    string(REGEX REPLACE "\\.so[.0-9]*$" ".a" location ${location})
    set_target_properties(${target} PROPERTIES IMPORTED_LOCATION_NONE ${location})
  endif()
endforeach()
