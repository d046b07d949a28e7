find_package(OpenSSL REQUIRED)
find_package(Threads REQUIRED)
pkg_check_modules(blkid REQUIRED IMPORTED_TARGET blkid)
pkg_check_modules(uring REQUIRED IMPORTED_TARGET liburing)
remora_library(reactor DEPENDS remora_os OpenSSL::SSL PkgConfig::blkid PkgConfig::uring
                               Threads::Threads)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  target_link_libraries(remora_reactor PRIVATE IPSec_MB)
endif()
