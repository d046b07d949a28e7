remora_library(io DEPENDS remora_base)
