remora_library(frontend DEPENDS remora_io)
