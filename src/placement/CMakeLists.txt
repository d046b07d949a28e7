add_subdirectory(state)
add_subdirectory(planning)
add_subdirectory(control)
add_subdirectory(health)
add_subdirectory(events)
add_subdirectory(commands)

remora_library(placement DEPENDS remora_placement_commands remora_placement_events)
