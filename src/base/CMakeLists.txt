pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
remora_library(base DEPENDS absl::btree absl::cord absl::flat_hash_map absl::inlined_vector
                            absl::status absl::statusor absl::strings spdlog::spdlog
                            PkgConfig::isal)
