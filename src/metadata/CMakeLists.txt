remora_library(metadata DEPENDS remora_io remora_proto -l:libutf8proc.a TEST_DEPENDS remora_sim_io)
