pkg_check_modules(blkid REQUIRED IMPORTED_TARGET blkid)
remora_library(disk DEPENDS remora_reactor PkgConfig::blkid)
