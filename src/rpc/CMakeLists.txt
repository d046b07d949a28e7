remora_library(rpc DEPENDS remora_io remora_proto)
