remora_library(network DEPENDS remora_reactor remora_tls)
