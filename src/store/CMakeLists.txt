remora_library(store DEPENDS remora_io remora_proto)
