remora_library(dev DEPENDS remora_setup)
