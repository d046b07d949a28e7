find_package(Threads REQUIRED)
pkg_check_modules(uring REQUIRED IMPORTED_TARGET liburing)
remora_library(reactor DEPENDS remora_os PkgConfig::uring Threads::Threads)
