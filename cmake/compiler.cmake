set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")

# Debian's Abseil was built by g++ 12, whose name mangling clang matched until version 17.
add_compile_options(-fclang-abi-compat=17 -fno-omit-frame-pointer -Wall -Wextra -Werror
                    -Wno-missing-designated-field-initializers)
add_link_options(-fuse-ld=lld-19)

set(REMORA_SANITIZERS "" CACHE STRING "Value of -fsanitize=, or empty")
if(REMORA_SANITIZERS)
  add_compile_options(-O1 -fsanitize=${REMORA_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${REMORA_SANITIZERS})
endif()
