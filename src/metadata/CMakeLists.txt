remora_library(metadata DEPENDS remora_io remora_proto)
