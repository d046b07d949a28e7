remora_library(cli_common DEPENDS remora_os)
