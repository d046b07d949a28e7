# zlib and zstd are linked through remora_store.
remora_library(images DEPENDS remora_backup remora_nbd remora_os)
