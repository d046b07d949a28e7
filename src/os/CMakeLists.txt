remora_library(os DEPENDS remora_io)
