remora_library(libvirt DEPENDS remora_client remora_frontend)
# Static, since a shared library would delay every command's start.
find_library(PUGIXML_LIBRARY libpugixml.a REQUIRED)
target_link_libraries(remora_libvirt PRIVATE ${PUGIXML_LIBRARY})
