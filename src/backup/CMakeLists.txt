remora_library(backup DEPENDS remora_protocol)
