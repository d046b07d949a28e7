remora_library(nbd DEPENDS remora_io)
