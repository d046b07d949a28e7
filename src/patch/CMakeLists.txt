remora_library(patch DEPENDS remora_client)
