pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
remora_library(http DEPENDS remora_base PkgConfig::httplib)
